# Bug 75: a leader that reached only the coordinators stalled the network

State: fixed

**Found by** two testers (models), of client histories and of the coordinators.

**How it showed.** With the links between the leader and all servers cut, 24 servers stayed without a lease. With 10 they renewed through relays, but every join was refused as undialable.

**Cause.** A server ranked other servers above coordinators as relays, and with enough servers it never got to a coordinator. The leader's dial-back asked only members, which it could not reach either.

**Fix.** After a server has failed as a relay to a coordinator, the next attempt goes through a coordinator. A dial-back that is still unanswered after five eighths of its timeout also asks the coordinators that answer.

The leader does not resign. It cannot tell its own isolation from the loss of the servers, so the leadership would rotate during every large outage, and a cut from only some servers would remain. Through the followers it does its whole job.

**Tests.** `TestLeaderThatReachesOnlyCoordinatorsGrantsLeasesAndAdmitsServers` fails without the fix. The testers' scripts `leader_cut_from_servers.py` and `leader_cut_from_servers_refuses_joins.py` pass. Each control passes too.

**Cost.** Followers relay up to half of the attempts at a coordinator that has crashed, within the existing budget.
