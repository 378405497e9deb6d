# Bug 376: the documents contradict each other

State: open

**Found by** a model that listed every promise of the manual.

**How it shows.** 23 pairs of statements in the manual, the changelog and the help texts disagree. Two of them are unsafe runbooks: the order of adding coordinators, and what to delete before an earlier release starts.

**Cause.** Each fact is stated on several pages, and changes updated only some.

**Test.** None: no test compares the meaning of two pages.
