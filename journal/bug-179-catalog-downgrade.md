# Bug 179: a catalog did not go back to an earlier release when the upgrade step said so

State: fixed

**Found by** a model that tested renewal, on real processes.

**How it showed.** Three lifetimes after its provider had met `max_entries_per_key`, a catalog still did not open in an earlier release. The changelog promised that after one.

**Cause.** The expired serials of full keys left the saved state only at the next save, and a provider with an empty catalog made none.

**Fix.** The provider saves its state when those serials, or the timing from before a parameter change, have expired, also after a start. No code can change the catalog of a stopped provider, and an id that is still provided keeps its serial, so the upgrade step now names both conditions.

**Tests.** `TestSavedStateLosesTheExpiredSerialOfAFullKey` fails without the fix. The tester's `full_key_catalog_downgrade.py` passes with `--running` and with `--control`. Its default case, in which this release never runs again, can pass only with an added start, as the step now asks.

**Cost.** One more save.
