# Bug 373: an operator's calls used no relay

State: fixed

**Found by** a model that tested the real programs with broken links.

**How it showed.** A server had lost its link to the only coordinator, and kept its lease through relays. `migration status` and `migration hold` through its API failed. With another broken link, `migration blockers` missed the servers behind it.

**Cause.** The operator's calls had a relaying host that knew no servers, and the sweep of `blockers` used none.

**Fix.** That host gets the routing tables of its peer, or the roster of its coordinator, and carries the sweep too. It keeps its own budget, so it cannot use up the attempts of a renewal. Before a peer asks a silent server again, it fetches that server's view, whose members are the relays.

A coordinator picks random members as relays, and only those of the target's region forward to a server. So in a network of many regions, a sweep through a coordinator's API can still miss a server behind a broken link, and says so in its count of answers. The survey of the status page stays direct.

**Tests.** `TestOperatorCallsAreRelayedAroundBrokenLinks` fails without the fix, and the reproduction on real processes passes. Both have one region.

**Cost.** A walk and a few pings for each silent server of a sweep.
