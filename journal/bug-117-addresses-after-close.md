# Bug 117: SetProviderAddresses wrote to the directory after Close

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** A late call on a closed peer overwrote `addresses.state` of its successor, whose next start published that address.

**Cause.** The file was saved before anything checked for closure.

**Fix.** The call checks first, and `Close` waits for a running one before it unlocks the directory.

**Tests.** `TestNoFaultReplacesReportedAddressesWithTheDefault`. The tester's `after_close_sets_addresses.py` passes, with and without the trigger.

**Cost.** None.
