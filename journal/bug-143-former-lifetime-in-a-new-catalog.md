# Bug 143: a catalog created after a raised lifetime did not open in the previous release

State: fixed

**Found by** a tester (a model) of upgrades and the operator's tools.

**How it showed.** Long after `record_lifetime` was raised, a provider was created from the first network file. `e1c6e05` refused its catalog, contrary to the changelog.

**Cause.** On learning the revision, the provider saved the former lifetime for pacing its earlier leases, although it had none.

**Fix.** A provider without records keeps no former lifetime. One with records that was offline during the raise has leases of the former lifetime, and needs it to pace their renewal across a restart. That is the format change of the changelog's upgrade steps, which count from when a provider learns of the raise. `e1c6e05` refuses the catalog for that time, and loses nothing.

**Tests.** `TestProviderWithoutRecordsKeepsNoFormerLifetime` fails without the fix.

**Cost.** None.
