# Bug 7: steps on the wrong side of the gate

State: partly fixed

**Found by** a model's review of the journal and documents.

**How it showed.** The network stepped although old clients were running: (a) cut off soon after their start, (b) beyond a split longer than L + G, (c) without any link, or (d) still bootstrapping.

**Cause.** The census knows a client only by its heartbeats.

Seed 700419 at `e1c6e05` is case (b). A split from 12 s to 46 s cut off 20 servers and 4 clients. The gate was 75% and true adoption 71.4%. The history kept an old client for L + G = 13 s of valid readings, and dropped it at 31.9 s. Suspects had been present from 19.9 s until G cleared them at 30.4 s. The step followed at 35.6 s.

**Fix.** The history does not age while over a tenth of the servers are suspects, and [newcomers replace nobody](bug-72-newcomers-counted-as-conversions.md).

**Impossible:** a split of clients alone, and (c). The coordinators' side gets the same messages whether those clients are cut off or have gone offline for good, and in the second case the step is due.

**Not done:** counting a client from its first heartbeat, for (a), and a longer minimum dwell, for (d). Both only narrow a window that (c) leaves open, and the first lets rotating identities hold a gate closed.

**Tests.** `TestCutOffClientsCountForAsLongAsTheSplitIsSuspected` has the seed's cause. `TestOldClientsThatAreCutOffForLongCauseNoStep` is expected to fail. The tester's `known_bugs.py 7b`, which cuts off clients alone, still shows the bug, and passes without the trigger.

**Cost.** After a suspected split of that size, a step comes up to L + G after the suspects are gone.
