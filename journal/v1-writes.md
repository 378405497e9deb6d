# Stopping and resuming v1 writes

## Problem

1. A step back from new-only required v1 again, so providers wrote every hidden multihash there. Old clients cause a step back, and anyone can start them: in a development network, one put 100 of 100 ids on the servers' disks.
2. The status said new-only when the policy that refuses old readers was installed. v1 writes stopped one policy later.

## Steps back

The policy needed no new field. "Stopped" is "v1 is not required", and the planner's goal stays {v2} while that holds, in every phase. Everything else follows from existing rules: v1's timer does not run, so v1 is never complete; old readers therefore ask bridges; and the last v2 servers cannot leave. Policies and logs of the first release mean what they meant.

The command sets one flag in the governor's state, which the next policy consumes. It is refused in new-only and cancelled by a return there, or an old command would authorize a later, forced step back.

The warning counts servers only: under 70%, or under 2(F+3), while old servers exist. That is at 69 of 100, 27 of 40, 15 of 20 and 11 of 12, against the 8 that writes need. A warning on adoption would let the same old clients talk an operator into the disclosure.

## When new-only holds

The first guess was to report new-only once the second policy is installed. That is wrong with production timers: installation speaks for servers, and an idle client hears of a policy with its next heartbeat, a minute later. With 20 s heartbeats in the simulator, 15 of 20 idle providers then sent their multihash (300 `Store` messages).

| Option | Verdict |
|---|---|
| Wait out the existing "heard from a server lately" window, 12 probe intervals | 12 s more in a development network, against a limit of 15 s for the step. It also counted unleased servers. |
| Check the policy before every v1 write | One more round trip on every announce, for the whole migration. |
| Wait for G, after which no stale server acknowledges | It stops acknowledgements, not packets. |
| **A check is good for W = max(L, 2 heartbeats), and the status waits W** | Heartbeats and probes are the checks, so it costs nothing. W is 2 minutes in production. |

W runs from the installation of the *first* policy, in parallel with the second's. For that, a provider under the first policy checks before each write. In a development network the step takes 10.1 to 10.8 s from its gate; in series it would take 3 s more. Each part is needed alone:

| Part removed | Simulation test |
|---|---|
| the provider's check | one provider that missed its heartbeats leaks (20 messages) |
| the wait for W | 300 messages |
| the check before each write | a provider whose server lags with a running lease leaks (20 messages) |

Peers print the name in their own policy, and cannot know when it holds. So the two policies of the step are named prefer-new, and a third with the same rules is named new-only. That makes every status right by construction, the old binary's too. The coordinators' status does not wait for the third to be installed.

**What remains.** A provider whose whole walk meets no lease goes on writing v1, or an outage of the coordinators would stop all announces. On the far side of a split that leaks. The checker counts these apart: at most 24 in 1,000 seeds, which is all their stale-policy cases.

## A check must lapse during a write

A change that only shifted random draws failed `TestIdleProvidersHideIDsOnceAnyStatusSaysNewOnly`. Without that change it failed for 4 of seeds 1 to 160. The age of a check was measured at the start of the write, so a cut-off provider whose renewal began within W retried v1 Stores for as long as the write lasted. In seeds 27, 61 and 94 they arrived after the heal. In seed 19 the sender was a server, which was not traced; the promise does not cover repair of old v1 records. The model has no write that takes time.

The age is now measured before each request, which also covers waits for a busy server, the throttle and a renewal's spread. Under the policy that refuses old readers, a check lasts one request timeout. The requests of an attempt share one new check. Seeds 1 to 400 pass. Both cases of `TestWriteRetriedAcrossASplitHidesIDsOnceTheStatusSaysNewOnly` sent 80 Stores in 10 s before, and none now.

A request is not cancelled once sent, so the transport and relays can repeat it until its timeout. A longer wait of the status would close that, but the step has a limit of 15 s in a development network.

## Starting in new-only

A different genesis policy for such networks was rejected: genesis is unsigned, so a peer with a stale file would take v1 for complete under the same sequence number. Instead the first log entry carries policy 1, before any lease exists. A keyspace that alone has ever been populated keeps its mark with too few members, and too few members are no reason to step back unless v1 has more. Otherwise a network whose servers start slowly steps back at once.

## Model

Nineteen policies are reachable, and 21 from a start in new-only. No violation in 216,157 to 549,260 states by default, nor in 2.6, 4.7 and 15.1 million with `-model.large`. A sample may pass or not before every policy. The 18 earlier removals still fail, and so do these:

| Rule removed | Steps | Violation |
|---|---|---|
| v1 writes resume only on a command | 12 | resumed without one |
| a return to new-only cancels the command | 15 | the same |
| v1 is not complete while stopped | 12 | the same, since a mark makes its keyspace required |
| v1 writes resume only after the step back is installed | 13 | a v1 write while a status says new-only |
| report only once a policy without v1 is installed | 8 | the same |
| report only after W | 7 | the same |
| check before each write under the first policy | 9 | the same |

The lab's checker has the same rules, from the history alone. Of seeds 1000 to 1599, 83 stepped back with v1 writes stopped and 46 resumed them, with no violation.
