# Bug 7: steps on the wrong side of the gate

State: fixed for clients that the census has counted; the rest impossible, or tried and failed

**Found by** a model's review of the journal and documents.

**How it showed.** The network stepped although old clients were running: (a) cut off soon after their start, (b) beyond a split longer than L + G, (c) without any link, or (d) still bootstrapping.

**Cause.** The census knows a client only by its heartbeats.

Seed 700419 at `e1c6e05` is case (b). A split from 12 s to 46 s cut off 20 servers and 4 clients. The gate was 75% and true adoption 71.4%. The history kept an old client for L + G = 13 s of valid readings, and dropped it at 31.9 s. Suspects had been present from 19.9 s until G cleared them at 30.4 s. The step followed at 35.6 s.

**Fix.** The history does not age while over a tenth of the servers are suspects, and [newcomers replace nobody](bug-72-newcomers-counted-as-conversions.md).

A missing client now counts against a forward step for `client_retention`, which defaults to the dwell: 24 h instead of 1 h. With the dwell that follows, known old clients must be silent for two days. A fixed default of 24 h would also have applied to every development network whose file lacks the key. A step back keeps L + G, since it strands nobody.

**Impossible:** a split of clients alone that outlasts any retention, and (c). The coordinators' side gets the same messages whether those clients are cut off or have gone offline for good, and in the second case the step is due.

Seed 4280062 at `48ef66fb` is case (c). Six of 7 clients were cut off from 30.1 s to 56 s, and one of them was downgraded at 33.5 s. True adoption fell from 85.7% to 71.4%, below the gate of 75%, but no message of that client arrived before the step at 52.5 s. The network stepped back 8 s after the heal. The checker still reports this seed. `TestClientThatIsDowngradedBeyondASplitPreventsAStep` has the case, and is expected to fail.

**No rule closes that seed.** The run without the downgrade delivers the same messages to the coordinators, and there the step is due. A rule could only refuse both, by counting every missing client as old. Clients go offline all the time, and a daily swing of 5% would then restart the dwell of new-only each day. The seed's clients were also missing for longer than its retention.

Seed 4304612 at `cea3c14` is case (c) too, reported as `v1_stopped_early`. A client was cut off from 12.9 s to 45.8 s, and downgraded at 34.6 s. True adoption was then 66.7%, while the census counted 3 new clients of 4, exactly the gate of 75%. v1 writes stopped at 47.7 s, less than the census's two heartbeats after the heal. It counted that client at 49.1 s, so new-only did not follow, and no answer was wrong. `f01beaf` fails the same seed. `9970e67` passes it, with other times for its policies.

Seed 4321539 at `614dbcf` is case (c) as well. Three clients were cut off from 40.9 s, and downgraded at 42.4 to 42.8 s. The step to new-only followed at 54.4 s, before the heal.

Seed 4362884 at `fc6a40cf` combines (a) and (c). A client was downgraded at 37.7 s, and the network's other old client was cut off at 40.1 s. The logged readings count both only at 41.3 and 42.0 s, and the history retains a count only after three, so it kept one old client. A third was downgraded beyond that split. The census had 3 new clients of 4, exactly the gate of 75%, where the truth was 4 of 7. The step came at 54.4 s, 2.5 s after the heal, and the step back 8.6 s later. No answer was wrong.

**Tried for (a):** counting an old client from its first heartbeat, in the governor's simulation with 40 servers and heartbeats of 1 s. A client cut off 1.5 s after its start then prevented the step, and one cut off after 0.5 s still did not. But clients that ran one after another overlapped in the count. With 3 new clients and one old one that was replaced every 2 s, adoption read 60% instead of 75%, and the network stepped back above its gate of 70%. Also retaining the highest recent count of old clients counted them twice during server restarts, and `TestRollingUpgradeAndDowngradeStepInTime` missed its bound in 2 seeds. Neither was kept.

**Tried for (d):** a forward dwell of at least 10 s plus five heartbeats. It failed 11 of the governor's tests, among them the bound on a step's delay, and changes nothing at the default of 24 h. No dwell closes the case: a client that has sent no heartbeat yet is (c), and can start at any time before the step.

**Tests.** `TestCutOffClientsCountForAsLongAsTheSplitIsSuspected` has the seed's cause. `TestSilentOldClientsCauseNoStepForTheirRetention` and `TestOldClientsThatAreCutOffForLongCauseNoStep` cut off clients alone.

**Cost.** After a suspected split of that size, a step comes up to L + G after the suspects are gone. An upgraded client also counts as old for the retention, so a forward step that waits for clients comes 23 h later by default.
