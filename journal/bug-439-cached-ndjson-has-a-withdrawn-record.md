# Bug 439: a cached NDJSON response had a withdrawn record

State: fixed

**Found by** a model that tested real processes.

**How it showed.** 4 of 12 servers were cut off for under a second, and missed 100 withdrawals. nginx with HTTP/1.1 then cached the record of about half of those ids as a complete list, while `/api/v1/find` gave `NOT_FOUND`.

**Cause.** NDJSON takes each provider as soon as it is verified. The lookup drops it if a later reply has its withdrawal, but the response kept it, even when nothing had been sent.

**Fix.** A provider that the lookup's result lacks is removed from the response. A stream that has already sent it is marked partial, and no stream is cached.

**Tests.** `TestProviderThatItsLookupDropsIsNotSentAsComplete`.

**Cost.** None.
