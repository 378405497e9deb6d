# Bug 344: peers that had left counted for a step

State: fixed

**Found by** a model that tested the real programs.

**How it showed.** One of two clients was old, and cut off. Three upgraded clients ran for 12 s and stopped. Adoption then read 80% instead of 50%, and the network stepped. In a second case, a server that was upgraded, downgraded and upgraded again made the gate forget another, missing old server.

**Cause.** Both bounds of the share used the retained counts of both versions, so departed upgraded peers argued for a step, and departed old ones for a step back. An upgrade subtracted a server from each snapshot's old count, even if the snapshot had never counted it there.

**Fix.** The lower bound has the online upgraded peers and the retained old ones, and the upper bound the reverse. The leader tracks servers by identity: each snapshot counts every server once, by its latest software, so a newcomer stands for no missing server either.

**Tests.** `TestAdoptionBoundsTheTrueShareInRandomHistories` compares both bounds with the true share after every event, and fails on 19 of its 24 histories without a subnet cap before the fix. With it, 300 seeds of each of its three variants passed. `TestRepeatedUpgradeDoesNotStandForAMissingServer` and `TestHistoryShareRange` have the two cases. Both reproductions on real processes pass.

**Cost.** A forward step compares the day's most old clients with the upgraded ones of the moment. By calculation, if a third of the clients are offline at night, the gate of 95% needs 96.6%, and that of 70% needs 77.8%. A server that is missing during an election counts twice for L + G if it returns, which can only delay a step.

Clients have no identities at the coordinators, which leaves [bug 383](bug-383-newcomer-stands-for-a-missing-client.md).

**Seed 7200247** at `6739bd8b` is not this bug, but case (b) of [bug 7](bug-7-steps-on-the-wrong-side-of-the-gate.md). Five of 7 clients, with both old ones, were cut off from 11.8 s to 47.5 s, and the retention was 5 s. The census had forgotten them at 18 s. v1 writes stopped at about 27 s. Two servers crashed at 28.2 s, which took their share to 73.7% and interrupted the step. The checker accepts a stop beyond a long split only if new-only follows it, so it reported this one. With the fixes of bugs 341 to 344 the seed has another schedule and passes, which is no evidence of a fix.
