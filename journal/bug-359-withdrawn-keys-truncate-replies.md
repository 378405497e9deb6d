# Bug 359: a bulk withdrawal slowed every lookup

State: fixed

**Found by** a tester, which is a model, at `6739bd8b`.

**How it showed.** After one provider had withdrawn a large catalog, each lookup of other content took 5 rounds instead of 1, and a list 40 times as long.

**Cause.** Servers suggested a prefix length from their live keys, but replied with a page for each withdrawn key too. So each reply was truncated, and the reader asked again with 2 more bits.

**Fix.** The estimate counts every key with an unexpired entry.

**Tests.** `TestSuggestedPrefixCountsWithdrawnKeys` fails without the fix. On real processes a lookup takes 8 requests before and after the withdrawal, and a list 0.14 and 0.15 s.

**Cost.** The 8 keys under a prefix now include withdrawn ones, so a server that expects few reads of those learns more from it. The longer prefixes after a truncation had shown nearly as much.
