# Bug 160: a field was added to a stored format without a new version

State: fixed

**Found by** a model that tested the operator's tools and disks.

**How it showed.** No server directory that `ecb265a` wrote opened in later commits: "load the membership state of keyspace 1: malformed encoding".

**Cause.** The fix of [bug 60](bug-60-joins-of-small-keyspace.md) added its dependencies to version 4 of the membership state, which `ecb265a` already wrote. No test had a directory of that commit.

**Fix.** The field belongs to version 5.

**Tests.** `test/storedformat` now has an archive of `ecb265a`, and both of its tests fail without the fix.

**Cost.** None.
