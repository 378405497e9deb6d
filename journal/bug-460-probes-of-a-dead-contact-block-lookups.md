# Bug 460: the probes of a dead contact blocked a reader's lookups for 30 s

State: fixed

**Found by** a model, and traced by two independently, in [run 12](where-the-time-goes.md#runs-11-and-12-efcd41c4-124-machines-of-4-cores) at full size. For 200 s after 5% of the machines were lost, 0.9% of all lookups failed with "no server answered within 10s", stored ones too. Keys and readers were random. The failures came 6 to 21 s after the same reader's previous lookup, and almost never earlier or later.

**Cause.** A probe is repeated if its contact has one failure afterwards. But a reader with a [sign of overload](../docs/overload.md) counts no timeout, so the count stayed at one, and the probe repeated until the sign expired. The reader was silent meanwhile, so it could send one query in a request timeout. The probe's timeout and that pause ended together, so the next probe took every turn, and the lookups' held queries expired.

The loop is in `6739bd8b` too. It became common once [servers named thresholds during bulk writes and copies](first-providers-first.md).

**Fix.** A probe is not repeated under a sign of overload. The cost is that such a contact stays in the table until its next timeout. In run 14, no lookup of stored content failed outside faults.

**Tests.** `TestProbesOfASilentContactDoNotStarveOtherQueriesAfterAnOverloadSign` counts the turns. `TestProbesOfASilentContactFailNoLookupAfterASignOfOverload` fails with the same message without the fix.

**Wrong guesses.** I suspected stale prekeys, and that the reader sent all its reads to one dead replica. One dead replica alone delayed a lookup by at most 3.2 s in the simulator. Letting a silent reader ask a second server at once changed nothing in this test, and was not kept.
