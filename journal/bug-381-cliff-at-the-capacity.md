# Bug 381: a small loss of CPU time costs half of the answers at the capacity

State: open

**Found by** a model that ran `scale.json` on a 32-core machine with other guests.

**How it shows.** `scale.json` has 99.43 to 99.94% definite answers on an idle machine, where it fails 2 of 3 runs and 12 to 21% of the ids have no result. With 13% of the CPU time stolen it answered 50%, and stored 7% of its ids. With half stolen it answered 18%, and the cores stayed full after the load. No answer was wrong.

**Cause.** Not traced. On the idle machine, most failures are refusals at saturation; a regression is not excluded.

**Test.** `scale.json`, which `make test` does not run.
