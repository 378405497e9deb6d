# Bug 278: an old provider's concurrent calls outlast their timeout in an outage

State: fixed

**Found by** a model that tested the last fixes of providers and readers. `3fdd3c1` has it too.

**How it showed.** An old provider with `max_announce_rate` or a slow uplink was cut off 8 s into 12 calls of 3,000 ids. Most had not returned after 90 s, with a timeout of 15 s. Their ids stay saved and are retried.

**Cause.** A conversion's timeout excludes its waits for the throttle. In an outage each batch asks one bridge after the other, so those retries kept the throttle busy, and the timeout hardly ran. Overlapping waits also counted several times.

**Tried first.** Counting them once, by itself, shortened the simulated calls only from 490 s to 365 s.

**Fix.** One clock measures the timeouts of all batches. It stops for a wait only until 6 requests in a row have failed, and again from the next reply. With fewer than 3 bridges that answer, waits can still lengthen a call.

**Tests.** `TestThrottledCallsEndSoonAfterBridgesFallSilent`.
