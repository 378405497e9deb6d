# Bug 254: a restart before the catalog check kept a lost run's address

State: fixed

**Found by** a model that checked client histories, on real processes (`restart_forgets_catalog_check.py`).

**How it showed.** A catalog was restored at its backup's address, after a run at another. The provider announced one id, and restarted within `probe_interval`. Readers got the lost run's address for 20 of 20 ids.

**Cause.** The check of [bug 66](bug-66-old-address.md) compared leases with the counters that were saved at this start. The interrupted run had raised those above the lost run's.

**Fix.** A lease with other addresses is accounted for only if its expiry is at most the one that was saved at the last known change of addresses.

**Tests.** `TestRestartBeforeTheCatalogCheckReplacesTheAddressOfALaterRun` fails without the fix. The script passes.

**Cost.** A provider that began with an empty catalog at a new address can renew its whole catalog once, at a restart before its former leases have expired.
