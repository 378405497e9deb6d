# Bug 431: a resumed upload withdrew the first part of its list

State: fixed

**Found by** a model that tested the fixes of the lists. The fourth release has it too.

**How it showed.** `curl --continue-at 3000 --upload-file` sent the second half of a list to `PUT provided`, which withdrew the first 50 of 100 ids.

**Cause.** The handler ignored `Content-Range`.

**Fix.** A replacement with that header gets 400, as RFC 9110 recommends in section 14.5.

**Tests.** `TestReplacementWithAContentRangeIsRefused`.

**Cost.** None.
