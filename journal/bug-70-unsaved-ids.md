# Bug 70: ids that were never saved were counted as unconfirmed

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** On a full disk, `provide` reported 200 unconfirmed ids, which means that they are retried. None was in the catalog.

**Cause.** After a failed request the command counted everything that it had read.

**Fix.** `unconfirmed` counts only accepted ids, and the new `unsaved` the others.

**Tests.** `TestIDsThatWereNotSavedAreNotCountedAsUnconfirmed`. `TestPeerThatHangsIsUnavailable` demanded the wrong count: it expected 1 unconfirmed id from a peer that had accepted none, and now expects 0 and 1 unsaved, with the same exit code. A model that did not write it judged it as strict. The tester's `unconfirmed_but_never_saved.py` passes, with and without the trigger.

**Cost.** None.
