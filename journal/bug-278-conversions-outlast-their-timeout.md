# Bug 278: an old provider's concurrent calls outlast their timeout in an outage

State: tried and failed

**Found by** a model that tested the last fixes of providers and readers. `3fdd3c1` has it too.

**How it showed.** An old provider with `max_announce_rate` or a slow uplink was cut off 8 s into 12 calls of 3,000 ids. Most had not returned after 90 s, with a timeout of 15 s. Their ids stay saved and are retried.

**Cause.** Not established. A conversion's timeout excludes its waits for the throttle, and overlapping waits count several times.

**Tried and not kept.** Counting them once shortened the simulated calls only from 490 s to 365 s.

**Tests.** `TestThrottledCallsEndSoonAfterBridgesFallSilent` is expected to fail.
