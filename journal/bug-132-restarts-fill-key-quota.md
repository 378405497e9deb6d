# Bug 132: 64 restarts of a provider without a data directory fill its key quota

State: fixed

**Found by** a tester (a model) of the clients, with `restarts_exhaust_key_quota.py`.

**How it showed.** A program with a fixed key and no `DataDirectory` was restarted 65 times within `record_lifetime`. Its ids were then unconfirmed, and readers got the addresses of run 64.

**Cause.** Each run gives an id a new serial, and so a new entry. A store refuses a provider's 65th entry under one key.

**Fix.** A refusal for full keys names, for each, the provider's stored claim that expires first. The provider verifies that claim against the multihash, since a false serial could revive withdrawn content, and writes it under a new lease. It saves nothing: each renewal is refused and answered in the same way, until earlier entries expire. This also confirms an id that is withdrawn and provided again over 64 times.

Evicting the lowest serial was rejected. Repair would bring the entry back outside the quota, so a key could grow without bound.

**Tests.** `TestProviderWithoutACatalogIsConfirmedAfterAnyNumberOfRestarts`, `TestFalseStoredClaimRevivesNoWithdrawnRecord`. `TestIDBeyondItsKeyQuotaDoesNotBlockOtherIDs` was [changed](test-changes.md).

**Cost.** For a full key, one more write to each replica. Servers of `e1c6e05` name no claim.
