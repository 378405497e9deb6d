# Bug 377: catch-up does not end at full size

State: open

**Found by** a model that ran 20,000 peers on 124 machines of 4 cores, once, at `6739bd8b`.

**How it shows.** In `scale-overload.json`, about 800 of 1,800 servers are in catch-up from the second wave of upgrades to the end, over 5 minutes later. Bulk announces fall to a tenth of their rate, and only 71% of the ids are `STORED`. No answer was wrong. This is [bug 9](bug-9-bulk-calls-at-scale.md) at full size.

**Cause.** Not traced. The machines were busy throughout. Filter copies sent 31 GB, against 75 GB of records, and there were 7 million `Extend` calls although no record was due.

**Test.** `scale-overload.json` at full size, which `make test` does not run. It passes at `--scale 0.04`.
