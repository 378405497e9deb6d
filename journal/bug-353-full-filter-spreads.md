# Bug 353: one full key filter spread to its whole region

State: fixed

**Found by** a model's review of the code, and shown in the simulator.

**How it showed.** Among 30 servers with one full filter, 27 were full after 5 replacements. The loss of a rack would then have made all absent content `UNAVAILABLE` for a hold.

**Cause.** A pull adopted its source's mark for the whole local filter, although Q other sources would have sufficed. It also copied the flood itself.

**Fix.** A full filter is no source, and only its entries with a deadline are copied. No mark is ever adopted, so `Filter.MarkFull` is gone. The review proposed to adopt the mark where the gap cannot close otherwise. That gains nothing: an open gap withholds the proof for the same keys, and not for the others.

**Tests.** `TestFullFilterDoesNotSpreadToJoiners` fails without the fix. `TestFullFiltersGiveSuccessorsNoCoverage` replaces `TestSuccessorsInheritTheMarkOfAFullFilter`, whose set-up waited for the coverage that is now withheld. It watches for a wrong `NOT_FOUND` four times as long, and fails if a full filter counts.

**Cost.** By reading: if 11 of a key's replicas are full and then leave, their successors' gap lasts until the filter horizon, 7 days, where the mark lasted 5. A server with such a gap repeats its pulls from the full filters at each `repair_interval`.
