# Bug 92: a list on an open pipe hid the peer's error

State: fixed

**Found by** a model that tested providers.

**How it showed.** After a brief full disk, `provide --from-file -` neither announced nor returned.

**Cause.** The handler was blocked in reading the next line, and then noticed the error only at random.

**Fix.** The stream's last update says that it has failed, and the handler then ends its read. A stream also notices that its peer has stopped. A Go iterator that blocks cannot be interrupted, and gets the error at its next id.

**Tests.** `TestOpenListEndsWithTheErrorOfThePeer`. The tester's `open_pipe_hides_catalog_error.py` passes, with and without the trigger.

**Cost.** None.
