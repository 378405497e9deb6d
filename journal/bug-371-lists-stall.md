# Bug 371: long lists stalled behind nginx, and for callers that send before they read

State: fixed

**Found by** a model that tested the programs as their users do.

**How it showed.** Through nginx, lists stopped at about 91,000 ids. `find-list` never ended for Python's HTTP client.

**Cause.** The peer answered while it read. nginx sends no more of a body once it has the response's headers. A caller that does not read blocks the results, and so the peer stopped reading its list.

**Fix.** The response to a body with a `Content-Length`, which is what nginx sends, starts after that body. A chunked body may be an open pipe, and is answered meanwhile as before. `find-list` reads ahead into a queue of binary CIDs that overflows into a temporary file. So does a replacement of known length, since it may have to wait and can notice a disconnect only after its body. Queueing the raw body would have copied whole CAR files. A silent stream sends a space each 15 s, since nginx ends one after 60 s.

**Tests.** `TestResponseToAListOfKnownLengthFollowsItsBody`, `TestFindListAnswersACallerThatSendsBeforeItReads`, `TestIDSpoolKeepsTheOrderAndTheError`, `TestKeepAliveLeavesEveryLineValidJSON`.

**Cost.** No progress is reported while a body of known length arrives. Waiting ids take up to 4 MiB of memory, and beyond that 36 bytes of disk each.
