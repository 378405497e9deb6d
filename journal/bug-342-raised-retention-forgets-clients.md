# Bug 342: a changed retention forgot old clients early

State: fixed

**Found by** a model that tested the real programs.

**How it showed.** `client_retention` was raised from 12 s to 120 s. An old client that was cut off 100 s later was forgotten after about the former value, and the network reached new-only.

**Cause.** The history has up to 32 snapshots, and dropped each at the age of the retention plus one spacing. That assumes that all are spaced for the present retention. After a raise the history was full, so it took no new snapshot, and the last one expired with readings that were much newer than itself. `dwell` and `write_grace` set retentions too.

**Fix.** A snapshot is dropped when its successor is as old as the retention, which holds for any spacing. A full history makes room by dropping the snapshot whose neighbors are closest, since its predecessor has all its peers. The replicated state keeps its format.

**Tests.** `TestHistoryFollowsAChangedRetention` raises and lowers the retention, and bounds the time from both sides. `TestAdoptionBoundsTheTrueShareInRandomHistories` changes all three parameters. Both fail without the fix, and the reproduction on real processes passes.

**Cost.** None. A raise does not bring back a peer that was already forgotten.
