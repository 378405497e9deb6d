# Bug 261: the provider's status named no cause for a full or stalled catalog

State: fixed

**Found by** a model, as a lead; reproduced in the simulator.

**How it showed.** While the catalog's disk was full or stalled, no record was renewed. The status said `is_at_risk`, without a `write_error`.

**Cause.** A lease is saved before it is sent. That error was only logged, and nothing timed a running operation.

**Fix.** `write_error` has the error, or says that an operation of the catalog has run for over 30 s.

**Tests.** `TestProviderStatusNamesAFullOrStalledCatalog` fails without the fix.

**Cost.** None measured.
