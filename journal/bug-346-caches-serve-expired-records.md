# Bug 346: expired records were served, and healthy streams aborted

State: fixed

**Found by** a model that tested the connectors.

**How it showed.** nginx with HTTP/1.0 served a record after its expiry. After a slow upstream router, a JSON response had an expired record. Helia threw for healthy content while another provider's record neared its expiry.

**Cause.** A stream promised a `max-age` before it knew its records, and aborted to take that back. HTTP/1.0 cannot show an abort, and clients take one for a failure. Expiries were checked before the wait for the routers.

**Fix.** Only a response that is whole before its headers can be cached, and it has a `Content-Length`. HTTP/1.0 never gets a stream. Expiries are checked just before the write, and a record that has expired since its lookup makes the list partial. `max-age` is at most a quarter of the remaining lifetime, because a cache behind nginx starts it again. [The options](gateway-caching-and-loops.md) are in a file of their own.

**Tests.** `TestNDJSONIsCacheableOnlyIfItsHeadersFollowAllRecords`, `TestRecordThatExpiresWhileItsResponseWaitsIsNeitherSentNorAbsent`.

**Cost.** A stream's first record is sent up to 10 ms later, and over HTTP/1.0 at the end of the lookup. Streams are not cached. These follow from the design, and were not measured.
