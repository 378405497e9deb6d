# Bug 245: a DNS outage kept a process at the unused address of a name

State: fixed

**Found by** a model that tested host names and saw it once. Another model repeated it on real processes.

**How it showed.** Each coordinator's name had a second address at which it did not listen. A partition healed during a DNS outage, and the leader restarted. The other two elected no leader for all 40 s of the outage, and every server lost its lease (C2, O3).

**Cause.** Unanswered calls select a name's addresses in turn, but only after a successful lookup. So an outage kept the address that was selected at its start.

**Fix.** A failed lookup uses the addresses of the last successful one. They need no trust, since the handshake proves the key.

**Tests.** `TestNetworkRecoversFromAPartitionDuringADNSOutage`. On real processes, both coordinators are now ready after 2 s.

**Cost.** None.
