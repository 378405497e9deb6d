# Bug 442: an endless list could fill the data disk

State: fixed

**Found by** a model that read the fix of [bug 371](bug-371-lists-stall.md). It was not run on real processes.

**How it showed.** The peer received a list as fast as its caller sent it, and kept the waiting ids in a file without a bound.

**Cause.** That fix removed the back-pressure on the caller.

**Fix.** With under 1 GiB free, the peer reads on only as fast as it uses the ids. That caused [bug 446](bug-446-find-list-deadlocks-on-a-small-disk.md), whose fix changes the rule. A fixed size would have limited lists on disks that have room.

**Tests.** `TestEndlessListTakesNoSpaceOnANearlyFullDisk` fails without the fix.

**Cost.** One `statfs` for every 29,000 waiting ids. On such a disk, a caller that sends a long list before it reads waits as it did before that fix.
