# Bug 101: a list that ended early logged a panic

State: fixed

**Found by** a model that tested readers and the Go API.

**How it showed.** A SIGTERM during `provide-list` logged a recovered panic of net/http.

**Cause.** The handler runs in full duplex and left the body unread, and the server then reused the connection.

**Fix.** The connection closes after a list.

**Tests.** `TestListThatEndsEarlyLogsNoPanic`. The tester's `provide_list_panics_at_shutdown.py` passes, with and without the trigger.

**Cost.** One TCP connection for each list.
