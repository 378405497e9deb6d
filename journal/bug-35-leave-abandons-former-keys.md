# Bug 35: a leave reported success without handing off former keys

State: fixed

**Found by** testers (models) of the replicas and of the servers.

**How it showed.** After many joins, graceful stops and `prepare-downgrade` succeeded and left 14 to 33% of confirmed ids only on the stopped disks.

**Cause.** `Holder.Leave` waited for its present keys. All others got an attempt of half a request timeout, whose result was discarded.

**Fix.** Former keys need as many caught-up replicas as present ones, and stray records must be on F+1. The three handoffs run at once, and repeat until they are complete or the call times out.

**Tests.** `TestLeaveWaitsForTheSuccessorsOfFormerKeys` and `TestLeaveReportsStrayRecordsThatItCouldNotPassOn` fail without the fix. `leave_abandons_former_keys.py`, `downgrade_abandons_former_keys.py` and their controls pass.

**Cost.** Soon after joins, a stop lasts until the newcomers have copied, or its timeout. A stop still exits after a timeout, with `handoff_error`.
