# Bug 84: a wiped coordinator whose file listed no present coordinator never returned

State: fixed

**Found by** two testers (models), of the operator's tools and of the coordinators.

**How it showed.** The manual's disk replacement hung once the other coordinators of the kept network file had all moved or been replaced.

**Cause.** The coordinator asked for revisions only at the addresses in its file, and refused or could not answer the leader's calls.

**Fix.** Calls between coordinators carry all revisions until the receiver has accepted a Raft message under the latest. A coordinator that is not ready takes them from an unknown key too, at most ten times in a `renew_interval`, since they verify by themselves. A first version sent only the revisions after the last that the receiver's index had accepted. That left a replacement's chain without its earlier links, and the test of replaced keys caught it.

**Tests.** `TestWipedCoordinatorRejoinsWhenItsFileListsNoOther` fails without the fix. The testers' scripts `wiped_coordinator_never_rejoins.py` and `wiped_coordinator_with_old_file.py` pass. Each control passes too.

**Cost.** The revisions, about 1 KB each, travel with the calls to a coordinator that has not answered since the last change.
