# Bug 400: a bridge's clock removed a provider from a complete result

State: fixed

**Found by** a tester, which is a model.

**How it showed.** The servers' clocks were 7 s ahead of an old reader's, within ε. For the last 7 s before a provider's expiry, that reader got a complete `FOUND` without it.

**Cause.** A bridge dropped records by its own clock. It sent one expired record, and only if it had no other.

**Fix.** It also sends the providers that have expired within 2ε, as far as the reply has room. The reader judges them by its own clock.

**Tests.** `TestBridgeSendsRecordsThatASlowerClockTakesAsLive` fails without the fix.

**Cost.** Those records are verified and sent for 2ε after their expiry. The bridge drops those whose withdrawal it has seen, but sends no `WithdrawalCheck` for them. If all records of a key have just expired and exceed the reader's limit, the reply has only that many.
