# Bug 43: a rate limit kept an old provider out of v2

State: fixed

**Found by** a model that tested providers.

**How it showed.** With `max_announce_rate=12000`, no batch of 1,024 ids was ever converted, and the ids were `NOT_FOUND` in new-only.

**Cause.** A conversion's timeout ran while its requests waited for the throttle. The same wait made it ask further bridges, whose requests waited too.

**Fix.** The timeout and the hedge stop while a request of the batch waits. After a failure, the next bridges are in the other half of the keyspace, since a random choice often met the same silent region.

**Tests.** `TestOldProviderWithALowRateConvertsEachIDAboutOnce`. The tester's `old_provider_rate_limit.py` passes, with and without the trigger.

**Cost.** Under a full throttle, a slow bridge is replaced later.
