# Bug 178: an old provider's latest id was not renewed during an outage

State: fixed

**Found by** a model that tested renewal, on real processes.

**How it showed.** An old provider's id was `STORED` just before an outage that left 2 v2 servers. It lapsed, while the earlier ids were renewed on the survivors.

**Cause.** An announce did not save its conversions. The first renewal converted the id again, which needs 3 bridges, and left it out of the page's lease when that failed.

**Fix.** A write saves its conversions in the catalog's index before it sends a record. They are checked once like any others, so [bug 19](bug-19-misplaced-conversions.md) stays fixed. The index takes them in any order, with the same rows as before. A page gives leases to the converted ids after an unconverted one too.

A first fix saved them later and in serial order, so it missed an id behind an unconverted one, or just before a crash.

**Tests.** `TestOldProviderRenewsItsLatestIDWithoutBridges` fails without the fix, and its two cases behind an unconverted id with the first fix. `TestCatalogTakesConversionsInAnyOrder` covers the index. The tester's `unconverted_in_outage.py` needs a `write_grace` of 120 s since the fix of bug 2, which ends a minority's renewals after that time. With it, the script fails without this fix and passes with it, as does its control.

**Cost.** An old provider's announce in v2 waits for one more catalog write, and is `UNCONFIRMED` if that fails. A withdrawal reads two more keys for each id. Ids are converted once less.
