# Bug 226: a downgraded provider converted its whole catalog at once

State: fixed

**Found by** a model that checked client histories through migrations, on real processes (`downgrade_converts_at_once.py`).

**How it showed.** A provider with 20,000 ids changed to `wayfern-v1` in prefer-new, and sent bridges 2.8 MB in 1 s (3 of 3 runs).

**Cause.** Conversions were paced only before a fill, and the saved schedule of v2 had none. In new-only, the check of the catalog also converted everything.

**Fix.** A start with 64 or more unconverted ids begins a fill, unless they all await a first announce ([bug 269](bug-269-downgrade-with-pending-ids.md)). During a fill, the check reads only the converted ids, and repeats until that is all of them.

**Tests.** `TestDowngradedProviderPacesItsConversions` fails without the fix in both phases. `TestRestoredCatalogIsDetectedDuringPacedConversions` covers the check. The script passes, as does its control.

**Cost.** After a downgrade, renewals in v2 wait up to a sixth of `reannounce_interval`, and only half of the usual outage is safe for one lap, as in any fill. In new-only, a restored catalog is noticed only after the first chunk of conversions, which begins 19 s after the start by default.
