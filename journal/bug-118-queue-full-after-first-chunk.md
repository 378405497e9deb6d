# Bug 118: Provide returned ErrQueueFull after it had saved ids

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** A call of 32,768 ids saved its first 16,384, and then failed with the error that means that nothing has changed.

**Cause.** Each chunk entered the queue only after the previous one had ended.

**Fix.** A call that has begun waits for room.

**Tests.** `TestFullQueueRefusesNoCallThatHasBegun`. The tester's `queue_full_after_first_chunk.py` passes, with and without the trigger.

**Cost.** Such a call waits instead of failing.
