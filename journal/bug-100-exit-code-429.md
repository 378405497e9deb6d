# Bug 100: find exited 1 on a 429

State: fixed

**Found by** a model that tested readers and the Go API.

**How it showed.** At the peer's request limit, `find --json` printed no JSON and exited 1.

**Cause.** Only 503 was mapped to exit code 4.

**Fix.** 429 is too, in every command.

**Tests.** `TestRefusalAtTheRequestLimitIsUnavailable`. The tester's `cli_exits_1_on_429.py` passes, with and without the trigger.

**Cost.** None.
