# Bug 427: a withdrawal from a group counted a queued id that another group keeps

State: fixed

**Found by** a model that read the code, and confirmed in a test.

**How it showed.** A stream of a group had received 3 ids, of which 2 were also provided without a group. Their withdrawal from the group reported 3 withdrawn ids, although those 2 stayed provided.

**Cause.** Every id that the call had discarded from a buffer counted.

**Fix.** Such an id counts only if no other group has it, in the catalog or in a buffer.

**Test.** `TestWithdrawalDoesNotCountAQueuedIDThatAnotherGroupKeeps` fails without the fix.

**Cost.** A withdrawal from a group that has discarded ids reads their groups, and scans the other buffers once.
