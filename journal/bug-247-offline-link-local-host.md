# Bug 247: an offline host lost its link-local address from all records

State: fixed

**Found by** a model that suspected it. Another model showed it with signed provide calls to a real client.

**How it showed.** A provider reported a link-local and a loopback address, and then only the latter, as an offline Kubo does. Its records then had only the loopback address. Kubo makes no call when its link returns (P6, H7).

**Cause.** Only routable addresses counted as lost, and so were kept.

**Fix.** A report of only loopback addresses keeps the published link-local ones. Any other report replaces them, as before.

**Test.** `TestLoopbackOnlyReportKeepsALinkLocalAddress`.

**Cost.** A host that changes to listening only on loopback keeps its link-local address in its records.
