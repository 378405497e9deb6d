# Bug 143: a catalog created after a raised lifetime did not open in the previous release

State: fixed

**Found by** a tester (a model) of upgrades and the operator's tools.

**How it showed.** Long after `record_lifetime` was raised, a provider was created from the first network file. `e1c6e05` refused its catalog, contrary to the changelog.

**Cause.** On learning the revision, the provider saved the former lifetime for pacing its earlier leases, although it had none.

**Fix.** A provider without records keeps no former lifetime. One with records that was offline during the raise needs it, so the changelog now counts from when a provider learns of the raise.

**Tests.** `TestProviderWithoutRecordsKeepsNoFormerLifetime` fails without the fix.

**Cost.** None.
