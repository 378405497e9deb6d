# Bug 63: a distant reader never got some providers

State: fixed

**Found by** a model that tested the system under stress.

**How it showed.** At a round trip of 150 ms, every lookup lacked the same 20 or 21 of 90 providers.

**Cause.** First pages counted as a quorum of replies, and the lookup ended one hedge delay after its first provider.

**Fix.** A lookup does not end by the hedge delay while a replica is sending pages, and its last deadline runs from the latest provider.

**Tests.** `TestDistantReaderGetsEveryPage`, with 90 and 500 providers. The tester's `paging_ends_early.py` passes, with and without the trigger.

**Cost.** Such a lookup takes one round trip for every 64 providers.
