# Bug 67: a restore, damage or a failed call replaced reported addresses with the default

State: fixed

**Found by** three models, which tested the operator's tools, the providers and the clients.

**How it showed.** Every record got the peer's own UDP address after the manual's restore, a bad checksum in `addresses.state`, or a canceled `SetProviderAddresses`.

**Cause.** The file was outside the backup, its damage counted as empty state, and a failed call cleared the list that told the address watcher to keep out.

**Fix.** The catalog's directory has a copy, and either file repairs the other. If the only one is damaged, the start fails and names the remedies. A failed call keeps the previous list, and a saved list is always applied. A model that tested this fix found that a failure to write the copy made a stop exit 1; it no longer does. A backup from before this change has no copy.

**Tests.** `TestNoFaultReplacesReportedAddressesWithTheDefault`, `TestOnlyDamagedAddressFilePreventsTheStart`, `TestFailedCopyOfTheAddressesDoesNotFailClose`. The testers' `restore_loses_kubo_addresses.py`, `corrupt_addresses_state.py` and `failed_set_addresses.py` pass, with and without the trigger.

**Cost.** A second fsync when the addresses change.
