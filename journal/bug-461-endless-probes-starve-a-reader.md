# Bug 461: endless probes of a dead contact starved a reader's lookups

State: fixed

**Found by** a model that ran `scale-overload.json` at full size on `efcd41c4`.

**How it showed.** For 200 s after 5% of the machines were lost, 0.9% of all lookups ended with "no server answered within 10s". All lookups of one reader failed for 10 to 17 s. No answer was wrong.

**Cause.** A failed probe was repeated while its contact had exactly one failure. After a sign of overload no timeout counts, so the probe was repeated every request timeout. The reader was then silent, which allows one query in that time, and the probe took every turn. No reply could clear the sign, which lasts 30 s. The loop is in `6739bd8b` too; why it became frequent was not traced.

**Fix.** A probe is not repeated while the peer has signs of overload.

**Tests.** `TestProbesOfASilentContactDoNotStarveOtherQueriesAfterAnOverloadSign` fails without the fix. With 9 of 90 simulated servers dead and a quarter of the replies late and saturated, 2 of 1,200 lookups failed that way before, and none after. The full-size run was not repeated for this entry.

**Cost.** None measured. The contact stays live until its next counted timeout, as it did before.
