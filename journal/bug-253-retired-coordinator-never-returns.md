# Bug 253: a retired coordinator could not be listed again

State: fixed

**Found by** a model that tested the operator's commands.

**How it showed.** After `replace-coordinator` or `remove-coordinator` was undone, the coordinator said for good that it had been replaced, even with an empty `raft`. The next crash ended the quorum.

**Cause.** It had saved the revision that retired it, and then neither asked for later ones nor accepted any.

**Fix.** A retired coordinator goes on polling the revisions. The remedy for removing any but the last coordinator now also names the network file, which has its new index.

**Tests.** `TestRetiredCoordinatorCanBeListedAgain` fails without the fix.

**Cost.** A retired coordinator that is left running sends each other one a request per `renew_interval`.
