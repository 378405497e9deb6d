# Bug 146: waiting replacements ran in random order, or hung

State: fixed

**Found by** a tester (a model) of the clients.

**How it showed.** Of four `provide --replace` commands that waited for a fifth, an older list ran last in 3 of 4 rounds. A waiting request with `Expect: 100-continue` never ended, and blocked all later ones. No release has either.

**Cause.** A waiting call left the lock's queue every 100 ms to report progress. That report also began the response, after which net/http sends no `100 Continue`.

**Fix.** Another goroutine reports, and the handler sends `100 Continue` before it waits.

**Tests.** `TestWaitingReplacementsRunInTheOrderOfTheirCalls`, `TestWaitingReplacementGetsTheContinueThatItExpects`.

**Cost.** None.
