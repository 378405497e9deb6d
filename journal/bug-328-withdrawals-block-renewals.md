# Bug 328: scattered withdrawals made a provider's other records lapse

State: fixed

**Found by** two testers, which are models, at `6739bd8b`.

**How it showed.** A provider withdrew thousands of random ids under a small `max_lease_bytes_per_provider`. Its next renewal was refused, and its other ids were `NOT_FOUND` until old leases had expired.

**Cause.** Withdrawals counted as renewals, so they could use the whole reserve. They also split the serial ranges, so the next renewal needed more bytes than any earlier one.

**Fix.** Announces, withdrawals and renewals may fill 3/4, 7/8 and all of a lease quota. Each also gets room for fragments on top, in proportion to the stored entries, and a renewal gets twice that of a withdrawal. A withdrawal at expiry sends ordinary leases, and shares the room of renewals. [withdrawn-entries.md](withdrawn-entries.md) has the options.

**Tests.** `TestScatteredWithdrawalsLeaveRoomForRenewalsAndAnnounces` and `TestFloodOfWithdrawalsIsRefusedBeforeRenewals` fail without the fix.

**Cost.** Leases can take up to three times their quota, or the quota and 128 MiB, but at most 512 bytes an entry beyond it. A provider whose leases exceed even that is still refused.
