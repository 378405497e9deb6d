# Bug 95: an old reader got only 64 providers through bridges

State: fixed

**Found by** a model that tested readers and the Go API.

**How it showed.** After a step back from new-only, an old reader always got the same 64 of 90 providers.

**Cause.** A bridge's reply had one page.

**Fix.** The reader names the pages that its limit needs, and the bridge sends up to 16, or 1 MiB (extension 2 of both messages). Beyond those 1,024 providers the list is partial. A bridge of `e1c6e05` still sends one page.

**Tests.** `TestOldReaderGetsMoreThanOnePageThroughBridges`. The tester's `bridge_omits_providers.py` passes, with and without the trigger.

**Cost.** A bridge verifies up to 1,024 providers for a read instead of 64.
