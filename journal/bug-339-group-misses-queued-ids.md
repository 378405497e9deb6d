# Bug 339: withdrawing or replacing a group missed its queued ids

State: fixed

**Found by** a model that tested the programs as their users do.

**How it showed.** `unprovide --group` exited 0, and the ids that an earlier stream had delivered were announced afterwards.

**Cause.** Only the ids without a group were listed together with the buffers of running calls.

**Fix.** One function lists the members of any group, with the queued ones, for withdrawals and replacements.

**Tests.** `TestGroupWithdrawalAndReplacementFollowTheIDsThatAStreamHasReceived`.

**Cost.** None.
