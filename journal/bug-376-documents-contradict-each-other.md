# Bug 376: the documents contradicted each other

State: fixed

**Found by** a model that listed every promise of the manual.

**How it showed.** 23 pairs of statements in the manual, the changelog and the help texts disagreed. Two were unsafe runbooks: the order of adding coordinators, and what to delete before an earlier release starts.

**Cause.** Each fact was stated on several pages, and changes updated only some.

**Fix.** Each pair now has the statement that the code keeps, mostly as a link to the one page with the details. The return to an earlier release was [replaced](bug-367-return-step-cannot-work.md), and three alerts got their remedies. Making the documents agree fixed no behavior. Where the stronger statement is the right one, the gap stays an open bug:

| Stronger statement | Open bug |
|---|---|
| Every record on 3 holders is found | [3](bug-3-staggered-splits.md), [4](bug-4-unlisted-holders.md) |
| A restored catalog brings no withdrawn id back | [13](bug-13-restored-disks.md) |
| Restored files are detected | [402](bug-402-undetected-copies.md) |
| Uncertainty never causes a step | [7](bug-7-steps-on-the-wrong-side-of-the-gate.md) |
| Overload costs only its excess, after 2.5 s | [322](bug-322-short-lists-are-refused.md), [419](bug-419-overload-by-occasional-clients.md) |

**Tests.** None: no test compares the meaning of two pages.

**Cost.** None.
