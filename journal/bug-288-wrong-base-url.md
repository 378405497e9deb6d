# Bug 288: a wrong base URL looked like no providers

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** Helia with the base URL `http://HOST/routing/v1` got 404, which it reads as an empty list.

**Cause.** Only unknown paths under `/routing/v1/` got 400.

**Fix.** Every unknown path gets 400, with the expected base URL.

**Tests.** `TestUnknownPathsAreBadRequests`, and Helia in `TestBoxoAndHeliaClientsSeeAllFourOutcomes`. boxo corrects or rejects such a URL itself.
