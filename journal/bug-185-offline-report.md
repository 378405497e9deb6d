# Bug 185: a report from an offline host left only loopback in its records

State: fixed

**Found by** a model that tested Kubo, the adapter and the CLI under faults, with a real Kubo (4 of 4 runs).

**How it showed.** Kubo made a provide call while its link was down. The link returned with the same address, but all earlier records were renewed with only 127.0.0.1, and another Kubo could not fetch them.

**Cause.** Any report with a dialable address replaced the previous one, and Kubo reports again only at its next provide call.

**Fix.** A report that has lost the best class of address, public or private, and has no new address but loopback, keeps the previous routable addresses. That also covers a host whose container bridge stays up.

**Tests.** `TestReportOfAnOfflineHostKeepsItsRoutableAddresses` fails without the fix. The tester's `kubo_offline_add.py` passes.

**Cost.** A provider that gives up its last public address on purpose, and gains no other, keeps publishing it until it sets `provider_addresses`.
