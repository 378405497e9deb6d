# Bug 242: a test of the first contact failed under load

State: fixed

**Found by** CI, where `TestFirstContactTakesTwoRoundTrips` timed out once.

**Cause.** The test mutes its client after as many packets as one flight has. On a slow machine, the poll after a timeout overtook the flight, and displaced its last packet. By reading, a timeout between a handshake's end and the first flight also replaced that flight with a poll, which costs a round trip.

**Fix.** The test passes the flight's packets by their counters. A timeout keeps a flight that was never sent.

**Tests.** With 42 processes on 2 cores, all 14 with the former test hung, after 52 passes in all. The corrected one passed 1,398 of 1,398 runs, with the product unchanged. `TestTimeoutBeforeTheFirstFlightKeepsItsFragments` has the second case.

**Cost.** None.
