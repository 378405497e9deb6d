# Bug 141: a dwell measured against a former gate caused a step

State: fixed

**Found by** a tester (a model) of client histories.

**How it showed.** An operator raised `new_only_gate` above adoption in a held network, and resumed before the next reading. v1 writes stopped, and stayed stopped.

**Cause.** A gate's streaks did not say which threshold their readings had been compared with. The stop of v1 writes starts between readings, so it used the former gate's. If the next reading was on the same side of the new gate, the old dwell counted too, in either direction.

**Fix.** Each gate saves its threshold, and discards its streaks when that differs. The threshold takes the place of an unread duration, so coordinators of `e1c6e05` still decode the state.

**Tests.** `TestDwellAgainstAFormerGateDoesNotCount` fails without the fix. The tester's `raised_gate_ignored_by_resume.py` and its control pass.

**Cost.** A running dwell restarts when its gate changes, and when a leader of `e1c6e05` has taken its readings.

The fix shifted the simulator's draws, and `TestFailingLookupCostsAFewCalmOnes` then counted 253 requests against a limit of 252: an old reader started a round of bridges 9.1 s into a lookup of 10 s. No round now starts in the last eighth of the timeout, at most 1.25 s.
