# Bug 34: a backoff outlasted the records' expiry

State: fixed

**Found by** models that tested providers, readers and client histories.

**How it showed.** After a link outage within the promised time, records lapsed while the provider was back. An address change waited behind the same timer, for up to 103 minutes.

**Cause.** The backlog's backoff knew nothing of expiries, reconnections or new work.

**Fix.** The wait is at most half of the time to an expiry. It ends within a probe interval of a reconnection or of an address change.

The first version let the wait grow again once the expiry had passed. But the provider knows only a lower bound, and with other random draws the test's records lapsed. The wait now stays at a request timeout until they have certainly lapsed: for a sixteenth of the interval, and an interval more if the ids are too many to list.

**Tests.** `TestRetryDoesNotWaitBeyondTheExpiry`, `TestRetryFollowsAReconnection`, `TestAddressChangeDoesNotWaitForTheBackoff`. The testers' `outage_backoff.py`, `provider_outage_lapse.py` and `address_change_waits_for_backoff.py` pass. Without the trigger they were run only on the first version, and passed.

**Cost.** A provider whose renewals have failed until their expiry retries without backoff for that time, also if overload is the cause.
