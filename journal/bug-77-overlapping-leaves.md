# Bug 77: one call of `prepare-downgrade` undid another, or a stop

State: fixed

**Found by** testers (models) of the operator's tools, the migration, the coordinators and the servers.

**How it showed.** The timeout of an interrupted call made a server rejoin v2 after a later call had succeeded, so too many servers could downgrade. It also voided the leave of a SIGTERM. A timeout before the first grant stopped v2 renewals for good.

**Cause.** Each call had its own leave, and called `Rejoin` when it failed. `Rejoin` voided a running renewal but left it marked as running.

**Fix.** Overlapping calls share one departure, which is reversed only when the last of them fails. After a success, repeats succeed at once. A stop ends a pending downgrade and is never reversed. `Rejoin` clears the mark.

**Tests.** `TestTimeoutOfAnEarlierDowngradeKeepsALaterOne`, `TestTimeoutOfADowngradeCancelsNoOtherCall` and `TestServerRenewsAfterADowngradeThatTimedOutBeforeItsFirstGrant` fail without the fix. `prepare_downgrade_undone.py`, `retried_prepare_downgrade_rejoins.py`, `failed_downgrade_stops_renewals.py`, `sigterm_during_downgrade_rejoins.py` and their controls pass.

**Cost.** A call that times out while another waits returns an error although the server is not a member; its message says so.
