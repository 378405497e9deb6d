# Bug 96: with mirrored content, a reader's prefix matched one key

State: fixed

**Found by** a tester (a model) of the readers.

**How it showed.** With 16 providers of the same ids, a prefix matched 1.5 keys instead of 8, and exactly one in 60% of lookups.

**Cause.** Servers suggested a prefix length from their number of entries.

**Fix.** A server estimates the number of keys from the density of the first 256 near its own position, whenever its entries have changed by an eighth and once a repair interval. The lower of the two counts decides.

**Tests.** `TestSuggestedPrefixMatchesSeveralKeysOfMirroredContent` gets 9 bits without the fix and 6 with it. In `mirrors_shrink_anonymity_set.py` a prefix matches 8.9 keys, and exactly one in none of 200 lookups. Its control passes.

**Cost.** A reply for mirrored content has the pages of 8 keys, as for any other. After a bulk load, the suggestion is too short until the next read or health query.
