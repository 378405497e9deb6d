# Bug 326: the guard of a replacement from a pipe counted the wrong ids

State: fixed

**Found by** a model that tested the programs as their users do.

**How it showed.** A list with 1,000 new ids withdrew all 40 provided ones. A list that withdrew nothing was refused beside a group.

**Cause.** The command listed the catalog after it had sent the list, so the total had the new ids, and the listing had those of all groups.

**Fix.** The guard moved into the peer, under the lock of the replacement. It counts the replaced set before it reads the list, and withdraws exactly the ids that it has counted as missing. The command first checks that the peer refuses unknown parameters, since an earlier release would apply no guard.

A review by a model also found that all groups shared that lock, so one stalled pipe blocked every replacement. Each group has its own now.

**Tests.** `TestListThatMayBeCutIsComparedWithTheSetThatItReplaces`, `TestListFromAPipeIsNotSentToAPeerThatIgnoresParameters`, `TestStalledReplacementBlocksNoOtherGroup`.

**Cost.** The peer lists the set once more, instead of sending it to the command. Beside named groups, a replacement of the other ids from a pipe reads the groups of every id.
