# Bug 449: relayed servers lost their leases after a leader's crash

State: fixed

**Found by** a model that tested the fix of [bug 382](bug-382-outdated-routes-cost-leases.md) on the real programs. That fix caused it, so no release has it.

**How it showed.** Four of 14 servers reached the coordinators only through other servers, and the leader crashed. With leases of 10 s, some of the four lost theirs after 11 of 20 crashes, against 2 of 20 at `6739bd8b`, in alternating runs. No answer was wrong.

**Cause.** Since bug 382, a coordinator's turn as a relay outweighed all earlier failures. A server that reaches no coordinator directly spent every second attempt on one, and found the new leader too late.

**Fix.** While the latest reply of a coordinator has come only through a server, a call gives the coordinators one turn, after three other relays.

| Rule, in the simulator | Crashes that cost a lease | Seeds that show bug 382 |
|---|---|---|
| `6739bd8b` | 21 of 200 | 24 of 24 |
| The fix of bug 382 | 112 of 200 | 0 of 40 |
| Its other three changes alone | 8 of 100 | 16 of 16 |
| No turn for a coordinator that is itself relayed | 49 of 100 | 0 of 16 |
| No turn while a server is needed as the relay | 0 of 100 | 2 of 16 |
| **One late turn while a server is needed** | 5 of 200 | 0 of 40 |

The lapses of 200 crashes add up to 65 s at `6739bd8b`, 1,004 s before this fix, and 6 s with it. The remaining ones were not traced.

**Tests.** `TestRelayedServersFindTheLeaderAfterACrash` fails with each of its three seeds without the fix, and passes with 40 of 40.

**Cost.** A peer whose link to one coordinator has just been repaired may try two more servers before that coordinator.
