# Bug 91: an id with two serials failed its stream's batch

State: fixed

**Found by** a model that tested providers.

**How it showed.** An id was withdrawn between two of its occurrences in a stream. The whole batch was `UNCONFIRMED`.

**Cause.** Repetitions were recognized by serial, and the id had two. It was announced twice in one batch, under a lease that no server could decode.

**Fix.** A batch lists each multihash once, and counts the second occurrence as a duplicate.

**Tests.** `TestStreamStoresAnIDThatWasWithdrawnBetweenItsOccurrences`. The tester's `stream_duplicate_serial.py` passes, with and without the trigger.

**Cost.** A map of up to 16,384 ids for each stream.
