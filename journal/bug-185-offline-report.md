# Bug 185: a report from an offline host left only loopback in its records

State: fixed

**Found by** a model that tested Kubo, the adapter and the CLI under faults, with a real Kubo (4 of 4 runs).

**How it showed.** Kubo made a provide call while its link was down. The link returned with the same address, but all earlier records were renewed with only 127.0.0.1, and another Kubo could not fetch them.

**Cause.** Any report with a dialable address replaced the previous one, and Kubo reports again only at its next provide call.

**Fix.** A provide call that has lost routable addresses, and gained none of as wide a reach, keeps them beside the reported ones until they have been missing for `record_lifetime`, and for as long as only loopback would remain. The Go API still replaces the list, because the adapter reports again within seconds.

A first fix kept them only if the best class of address was lost. A second tester broke it with a container bridge that stays up beside a LAN address. A third broke the next version with a move from 16 public addresses to a private one, and with one loss time for all addresses; the reported addresses now get up to half of the list, and each lost one has its own time. A fourth found that addresses which had had no room counted as gained; those of the earlier report no longer do. That rule alone failed with a real Kubo that had public addresses. Accepting a loss when the call is `STORED` was rejected, since the link can return within the call's timeout.

**Tests.** `TestReportOfAnOfflineHostKeepsItsRoutableAddresses` fails without the fix, and `TestAddressThatIsMissingForALifetimeIsRemoved` checks the bound. The testers' `kubo_offline_add.py` and `kubo_offline_with_bridge.py` pass.

**Cost.** An address that Kubo gives up, with no new one of as wide a reach, is published until the first provide call after 48 h. A restart of the peer restarts that time. It also forgets which addresses had no room, so a full list then keeps its lost addresses beside any new ones. `provider_addresses` removes it at once.
