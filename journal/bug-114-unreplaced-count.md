# Bug 114: returning servers counted as replacements

State: fixed

**Found by** a tester (a model) of the status page, in a browser.

**How it showed.** With 5 of 24 servers stopped and 2 of them started again, the page said "1 not replaced". Restarting 5 others hid the losses altogether.

**Cause.** Every join since the first loss counted, although a returning server had already left the count of the lost.

**Fix.** A join counts only if the server was not listed in the hour before it, which is how long a loss is shown.

**Tests.** `TestReturningServersReplaceNoOther` repeats both steps. The bug has no script, and the page was not opened again.

**Cost.** None.
