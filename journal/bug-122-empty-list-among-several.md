# Bug 122: an empty list beside another withdrew its ids

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** `provide --replace` with an empty export and a second file withdrew all pins, and exited 0.

**Cause.** The guard against empty input looked at the total of all lists.

**Fix.** Every empty list gets a warning, and stops the withdrawal.

**Tests.** `TestEmptyListBesideAnotherWithdrawsNothing`. The tester's `empty_list_among_several_withdraws.py` passes, with and without the trigger.

**Cost.** A script must leave out a list that may rightly be empty.
