# Bug 209: a server whose handoff had failed pushed its records late

State: fixed

**Found by** a model that read the fix of [bug 4](bug-4-unlisted-holders.md). It was shown in the simulator, and not on real processes.

**How it showed.** A record's 3 holders stopped gracefully while they reached no other server, and then restarted without a listing. The record was still `NOT_FOUND` after 1 s. After a crash it is `FOUND` within 0.25 s.

**Cause.** Only a start after a crash pushed at once. A stop counts as clean from the request to leave, whether or not the handoff succeeds, so the push waited for a failed renewal.

**Fix.** Every removed server pushes from its start until it is listed. Saving the result of the handoff would spare most of those comparisons, but needs a new stored field, and was not tried.

**Test.** `TestRecordOfFailedHandoffsIsPushedAtTheRestart` fails without the fix.

**Cost.** In `TestBytesMoved` with 50 servers, a rolling restart sends 5.64% of the stored bytes, against 4.01% at `d13eae5`, and moves no more records. Both exceed that test's bound of 4%; see [bug 26](bug-26-seed-dependent-tests.md).
