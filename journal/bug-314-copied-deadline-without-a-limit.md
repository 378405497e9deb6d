# Bug 314: a copied record could bring a deadline of any length

State: fixed

**Found by** a model that read the parser of copied pages.

**How it showed.** A written record's deadline was lowered to K ahead, but a pulled one's was not. One faulty source could give each of its copiers filter entries that last for years. Such a server counts as no source of the [key filter](../docs/key-filter.md), so its successors would keep gaps. No answer was wrong.

**Fix.** `ParseRecords` applies the validator's limit.

**Test.** `TestCopiedDeadlineEndsWithinTheRetention`.
