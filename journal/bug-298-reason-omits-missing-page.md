# Bug 298: the reason of an UNAVAILABLE reported a quorum

State: fixed

**Found by** a model that read the failed calls of seeds 3100088, 3100309 and 3100376.

**How it showed.** A lookup ended `UNAVAILABLE` with "19 of 20 replicas gave a conclusive answer, and 18 are needed".

**Cause.** The remaining server had named a page that had not arrived. That rightly prevents `NOT_FOUND`, since one holder may have a record, but the reason did not mention it. The reason also counted a replica whose later reply had named such a page, which the proof does not.

**Fix.** The reason names the missing page and the timeout that outlasts its fetch, and counts replicas as the proof does.

**Test.** `TestReasonNamesThePageThatPreventsNotFound`.

**Cost.** None.
