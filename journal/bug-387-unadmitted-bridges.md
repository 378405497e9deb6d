# Bug 387: old peers trusted bridges that were never admitted

State: fixed

**Found by** a model that tested real processes.

**How it showed.** With `require_certificates`, 3 servers without a certificate or a lease answered an old reader's walks. While the listed bridges were silent, the reader got `NOT_FOUND` for 20 of 20 `STORED` ids.

**Cause.** A delegation queued the closest servers of its walk, whether or not a view listed them. They also got old providers' multihashes, and voted on their conversions.

**Fix.** A delegation asks only servers that a certified view lists.

**Tests.** `TestOldPeersUseOnlyListedBridges` fails without the fix.

**Cost.** An old peer without a view of v2 gets `UNAVAILABLE`, where an unlisted server might have found the record. As with direct reads, a peer trusts a removed server until it sees a later view.
