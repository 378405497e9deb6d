# Bug 367: the changelog's return to an earlier release could not work

State: fixed

**Found by** a model that tested the operator's procedures.

**How it showed.** The step deleted stores and catalogs. The earlier servers then needed earlier coordinators, which could not replay their logs, so no write was confirmed again.

**Cause.** The step was written for one server, when packet formats were still compatible, and no test ran it. The coordinators' logs have entries that the earlier release cannot decode, starting with the legacy deadline.

**Fix.** The step is replaced by one that deletes nothing: the whole network returns to copies that are taken at the upgrade, and each provider gets its present list. Making the logs readable was rejected: that release would have to skip entries such as revocations, and would still refuse every store. The manual's page on migration had the same advice, and now links the step.

**Tests.** `TestNetworkReturnsToTheEarlierReleaseFromItsCopies` builds commit `9970e67`, and follows both steps. It is skipped in a checkout without that commit.

**Cost.** A network without copies cannot return.
