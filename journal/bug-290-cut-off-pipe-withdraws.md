# Bug 290: a list that was cut off in a pipe withdrew live ids

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** `ipfs pin ls --stream` failed midway, and `provide --replace` withdrew 10 of 34 live ids with exit code 0.

**Cause.** The reader of a pipe sees the same end whether its writer has succeeded or failed.

**Fix.** If a list is not a regular file, the command compares it with the catalog before it ends the request. Above 5% of the ids or 1,000, it withdraws nothing without `--yes`. It asks no question, because standard input is usually the list.

**Limit.** A cut that loses less is not detected, nor is one in a list sent to `PUT provided` by another program. For Kubo, the [connector](bug-120-kubo-drops-failed-calls.md) confirms each withdrawal.

**Tests.** `TestLargeWithdrawalFromAPipeNeedsTheFlag`.
