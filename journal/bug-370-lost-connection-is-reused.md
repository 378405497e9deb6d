# Bug 370: a lost connection to a router was used without end

State: fixed

**Found by** a model that tested the connectors.

**How it showed.** After a firewall dropped one HTTP/2 connection, every request to that router failed for all 90 s of a run. A silent router caused no warning if callers timed out first.

**Cause.** The connection got no pings, and a request's timeout does not close it. A canceled request blames no router.

**Fix.** A connection that is silent for 5 s gets a ping, with 5 s for the reply. A timeout closes the idle connections, and dials have a timeout. A canceled request starts a probe, which no caller can cancel, and whose failure is the warning. The connector's connection gets pings too.

**Tests.** `TestLostHTTP2ConnectionIsReplaced`, `TestSilentRouterCausesAWarningIfItsCallersTimeOutFirst`.

**Cost.** At most one request for a random key every 10 s, for each router and kind of request.
