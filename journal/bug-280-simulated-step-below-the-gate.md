# Bug 280: a step after an outage missed a client that had not rejoined

State: fixed

**Found by** a model that ran seeds 920000 to 925999.

**How it showed.** With seed 924122, all servers crashed and returned on new addresses. An old client had started meanwhile, and got its first reply 9 s after their return. The census had ended its warm-up without it, so the network stepped to new-only at a true adoption of 71% against a gate of 75%. That needs a dwell of seconds.

**Cause.** The warm-up assumed that clients reach servers as soon as those report. A client that had never had a reply did not count as cut off either, so it did not run the rejoin loop. In the same run, servers that returned as `wayfern-v1` counted as upgraded until v2 removed them, a lease later.

**Fix.** After half of the servers or the leader were missing, the warm-up includes `routing.GetRejoinBound`: 3 request timeouts and 1.5 probe intervals. A client rejoins whether or not it has had a reply. A server's version is that of its last renewal.

A scenario with such a client stepped below its gate with 6 of 9 seeds before, and with none after. The longer first warm-up also moved its schedule, so the project's tests are the directed ones below. In a prototype that kept the schedule, the warm-up alone took it from 14 of 24 to none, and the rejoin alone to 11. The slowest of 20 such clients rejoins after 6.3 s instead of 7.2 s. Adding that time after every invalid reading made `smoke.json` miss new-only, because of a rolling upgrade in which no client is cut off.

**Tests.** `TestClientThatRejoinsLateAfterABlackoutPreventsTheStep`, `TestClientThatStartsDuringAnOutageRejoinsWithinTheBound` and `TestDowngradedServerIsObservedAsOldWhileV2StillListsIt` fail without their part of the fix. `TestSeedStepsToNewOnlyAtItsGate` passes.

**Cost.** After such an outage, a forward step waits 207 s instead of 183 s, and 11.5 s instead of 4 s on a development network.
