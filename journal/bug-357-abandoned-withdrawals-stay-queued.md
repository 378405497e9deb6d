# Bug 357: withdrawals whose callers had left stayed queued without a bound

State: fixed

**Found by** a model that tested real processes.

**How it showed.** 16 callers sent 16,384 ids each, with a timeout of 0.5 s, and retried. The provider grew by 2.4 GiB in 60 s, and announces waited behind those calls.

**Cause.** A disconnect freed the request's slot, but its edit of the catalog stayed in a queue without a limit.

**Fix.** Such calls still take effect while they have up to 262,144 ids, where a call counts as at least 1,024. A further one is dropped unless its edit has begun. Callers that wait are never refused.

**Tests.** `TestAbandonedWithdrawalsAreBounded`.

**Cost.** Beyond that bound, a call that has returned an error may have had no effect.
