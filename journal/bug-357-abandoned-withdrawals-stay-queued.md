# Bug 357: withdrawals whose callers had left stayed queued without a bound

State: fixed

**Found by** a model that tested real processes.

**How it showed.** 16 callers sent 16,384 ids each, with a timeout of 0.5 s, and retried. The provider grew by 2.4 GiB in 60 s, and announces waited behind those calls.

**Cause.** A disconnect freed the request's slot, but its edit of the catalog stayed in a queue without a limit.

**Fix.** Such calls still take effect while they have up to 262,144 ids, where a call counts as at least 1,024. A further one is dropped unless its edit has begun. Callers that wait are never refused.

**Tests.** `TestAbandonedWithdrawalsAreBounded`.

**Cost.** Beyond that bound, a call that has returned an error may have had no effect.

## Open lists

The API admitted 4,096 requests with a list, and each had buffers of its own. Now 256 may run, and further ones get 429 at once, also if their body is an open pipe. A list is spooled to a file from 1 MiB instead of 4 MiB. A stream of lookups that starts beside 8 large ones has batches of 1,024 ids instead of 65,536, and 32 single lookups at a time instead of 256, so it is slower, which was not measured.

The table has the peak resident memory of a client that reaches no server, 8 s after the last chunked request was opened, in one run each on a busy machine.

| Open requests | Before | After |
|---|---|---|
| 4,096 of `find-list`, with 1 id each | 0.4 GB | not measured |
| 4,096 of `find-list`, with 2,000 ids each | 3.8 GB | 0.7 GB |
| 4,096 of `provide-list`, with 2,000 ids each | 2.2 GB | 0.4 GB |
| 256 of `find-list`, with 40,000 ids each | not measured | 1.2 GB |

With 256 single lookups for every stream, the second and the last row had 1.4 and 1.6 GB.

**Tests.** `TestListsBeyondTheLimitAreRefusedAndBlockNothingElse`, `TestEachOfManyConcurrentFindStreamsAnswersEveryID`.
