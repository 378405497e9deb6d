# Bug 399: the error of a corrupt row had its key

State: fixed

**Found by** a model that read `6739bd8b`. It was not run on real processes.

**How it showed.** A row that did not decode gave an error with its key in hexadecimal, and errors reach the logs. The key of an entry has a position, and that of a catalog row can have a multihash, which no log line may show.

**Cause.** Five messages formatted the whole key.

**Fix.** They name only the row's table.

**Tests.** `TestErrorOfACorruptRowOmitsItsKey` fails without the fix.

**Cost.** The message no longer identifies the row.
