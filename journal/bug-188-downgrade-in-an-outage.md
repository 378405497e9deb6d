# Bug 188: a failed downgrade kept a server out of the write quorum

State: fixed

**Found by** a model that tested the operator's tools, disks and pacing.

**How it showed.** During a coordinator outage, `prepare-downgrade` timed out on 6 of 16 servers. No announce was `STORED` afterwards.

**Cause.** A leave raises the disk's counter, and the coordinators may have received it. So the server rightly counts for no write until its next grant.

**Fix.** A downgrade waits, without any change, while the coordinators have answered no renewal for two intervals. A second tester found that a failed joint renewal of both keyspaces hid that from v2; it now passes the cause on.

**Tests.** `TestDowngradesThatFailInACoordinatorOutageCostNoConfirmation` fails without the fix. The tester's `failed_downgrade_stops_acknowledgements.py` passes.

**Cost.** After an outage, a downgrade waits for one renewal. A server that has sent its request when an outage begins still counts for no write during it.
