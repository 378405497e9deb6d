# Bug 54: four padded renewals filled the leader's lane

State: fixed

**Found by** a model that tested stress and request guards.

**How it showed.** An unlisted key kept four `Renew` requests of 4 MiB waiting for their dial-backs. Most servers lost their leases.

**Cause.** A lane limited its pending bytes, but neither one caller's share nor the size of a type.

**Fix.** A request without a view or records has at most 4 KiB, and a command 512 KiB. In every lane, a subnet may hold only as many requests and bytes as it leaves free. Forgeable and relayed addresses count apart, and loopback is exempt, as with the rates.

**Tests.** `TestPaddedRenewIsRefused`, `TestOneSubnetCannotFillALane`. The tester's `padded_renew_blocks_leases.py` passes, with and without the trigger.

**Cost.** One subnet can have 8 MiB pending in a lane instead of 16 MiB.
