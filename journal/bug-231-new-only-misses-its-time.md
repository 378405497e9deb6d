# Bug 231: the step to new-only came too late in `faults.json`

State: fixed

**Found by** runs of that scenario, which allows 50 s between 98% adoption and its decline. It was first listed under bug 26.

**Cause.** The fixes of bugs 1 and 72 made the step about 25 s longer, which left about 2.5 s to spare. After the dwell, the step first installed a policy that only clears the mark of v1, and then one that stops its writes.

**Fix.** The first policy is issued in the last lease of the dwell. It stops no write and refuses no reader, and the mark returns if the gate closes or the phase is held. The phase model has this choice.

**Tests.** `TestV1WritesStopAsTheDwellEnds`, `TestHoldInTheLastLeaseOfTheDwellRestoresTheMarkOfV1`.

**Runs,** alternately on 32 cores, without a violation:

| | New-only at | Other misses |
|---|---|---|
| `db6f8af` | never, on a contended host; 177.0 s; 176.7 s | several in the first |
| with this fix | 172.0 s; never; 172.1 s | absence in the first two, through a hold of one suspect (bug 149) |

So the margin is about 7 s, and one run still missed it: its gate opened 4 s later, and its dwell took 2 s longer.

**Cost.** Old readers need bridges to prove absence one lease sooner.
