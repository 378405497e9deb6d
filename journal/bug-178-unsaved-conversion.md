# Bug 178: an old provider's latest id was not renewed during an outage

State: partly fixed; the rest not reached

**Found by** a model that tested renewal, on real processes.

**How it showed.** An old provider's id was `STORED` just before an outage that left 2 v2 servers. It lapsed, while the earlier ids were renewed on the survivors.

**Cause.** An announce did not save its conversions. The first renewal converted the id again, which needs 3 bridges, and left it out of the page's lease when that failed.

**Fix.** A write hands its conversions to the catalog's index at once. They are checked once like any others, so [bug 19](bug-19-misplaced-conversions.md) stays fixed.

**What is left.** The index grows in serial order. A conversion waits in memory until every earlier id has one, so an id is still not renewed without bridges if an earlier id is unconverted, or if the provider crashes before that save. Saving out of order would need another cursor format and other page leases; it was not tried.

**Tests.** `TestOldProviderRenewsItsLatestIDWithoutBridges` fails without the fix, with and without a restart. Its third case shows the rest, and is expected to fail. The tester's `unconverted_in_outage.py` needs a `write_grace` of 120 s since the fix of bug 2, which ends a minority's renewals after that time. With it, the script fails without this fix and passes with it, as does its control.

**Cost.** One more catalog write for an old provider's announce, which the call does not wait for. Its ids are converted once less.
