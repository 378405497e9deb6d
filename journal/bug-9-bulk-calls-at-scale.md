# Bug 9: bulk calls nearly stopped ending after a split

State: not reached

**Found by** a model's review of the journal and the documents.

**How it showed.** On [300 machines](hundred-machines.md), few bulk `Provide` calls ended in the 6 minutes after a split. `slow-links.json` ended 0.6 of 1.5 million ids, `scale.json` fails 1 run in 3, and `small-providers.json` has never finished.

**Cause.** Not traced.

**Fix.** None. Two other fixes may bear on it, which was not measured: a renewal no longer repeats a long transfer ([bug 123](bug-123-bulk-blocks-renewal.md)), and a queued call ends at its timeout ([bug 97](bug-97-timeout-in-the-queue.md)).

**Tests.** None: no small case that shows it is known, and the scenarios were not rerun.

**Cost.** None.
