# Bug 132: 64 restarts of a provider without a data directory fill its key quota

State: not reached

**Found by** a tester (a model) of the clients, with `restarts_exhaust_key_quota.py`.

**How it showed.** A program with a fixed key and no `DataDirectory` was restarted 65 times within `record_lifetime`. Its ids were then unconfirmed, and readers got the addresses of run 64.

**Cause.** Each run gives an id a new serial, and so a new entry. A store refuses a provider's 65th entry under one key.

**Options.** A store could replace the provider's lowest serial. That ends the rule that a quota evicts nothing, and repair would bring the entry back unless every writer follows one rule. Or the provider could look up its earlier claim and reuse that serial, but a catalog takes only rising serials. Neither was built. A `DataDirectory` avoids the bug.

**Tests.** `TestProviderWithoutACatalogIsConfirmedAfterAnyNumberOfRestarts` is expected to fail.
