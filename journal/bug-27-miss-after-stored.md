# Bug 27: lookups on separate machines missed just after STORED

State: tried and failed

**Found by** a model's review of the journal and the documents.

**How it showed.** 4 to 6 lookups a run were `NOT_FOUND` 1 to 31 ms after `STORED`, by the clocks of [separate machines](separate-machines.md).

**Cause.** Not known. The machines' clocks may have differed by that much.

**What was done.** A model that tested client histories made 5,787 lookups straight after `STORED` on one clock, at e1c6e05, under churn and phase steps. 5,285 were `FOUND`, 502 were refused by version, and none was `NOT_FOUND`. The links had no added delay.

**Tests.** None, since it has not been reproduced.
