# Bug 187: an operator command left a required keyspace without its write quorum

State: fixed

**Found by** a model that tested the operator's tools, disks and pacing.

**How it showed.** 6 of 22 servers crashed, and writes were still `STORED`. `prepare-downgrade` of 2 more succeeded, and then none was. `resume-v1-writes` with 6 crashed old servers beside 12 members had the same effect.

**Cause.** As in [bug 173](bug-173-step-beside-suspects.md), these checks ignored the suspects that the write quorum counts.

**Fix.** Both commands use the member count of that step, `GetMinMemberCountWithSuspects`, and their refusal names the remedies. Silent members count as suspects, after a second tester ran the commands 7 s after the crashes. A stop is still accepted, because a refused one would end as one more suspect.

**Tests.** `TestDowngradeLeavesTheWriteQuorumThatSuspectsNeed` and `TestOldWritesDoNotResumeWhileSuspectsPreventTheirConfirmation` fail without the fix. The tester's `downgrade_beside_suspects.py` passes. Its `resume_v1_beside_suspects.py` expects the command to succeed, and now ends with a harness error at the refusal.

**Cost.** The commands wait for more servers or for `declare-crashed`.
