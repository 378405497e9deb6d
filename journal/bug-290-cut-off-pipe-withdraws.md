# Bug 290: a list that was cut off in a pipe withdrew live ids

State: partly fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** `ipfs pin ls --stream` failed midway, and `provide --replace` withdrew 10 of 34 live ids with exit code 0. So did the same list, piped into `curl -T -` for `PUT provided`.

**Cause.** The reader of a pipe sees the same end whether its writer has succeeded or failed.

**Fix.** The peer compares a list that may be cut off with the set that it replaces. Above 5% of the ids or 1,000, it withdraws nothing. That applies to the command's pipes without `--yes`, and to every chunked request without `is_complete=true`. The command asks no question, because standard input is usually the list. A body that ends before its `Content-Length` or its last chunk withdraws nothing.

**What remains.** A cut between two lines that loses less, and one in a list that a program such as `curl --data-binary @-` or nginx has buffered and sent with its length. Such a list has the same bytes as a whole, shorter one, so no reader can refuse one and accept the other. For Kubo, the [connector](bug-120-kubo-drops-failed-calls.md) confirms each withdrawal.

**Options that were rejected.**

- No withdrawal from a pipe without `--yes`. Every periodic pipeline would then need the flag, and lose the guard against large cuts as well.
- A required end marker. `ipfs pin ls` writes none, so the same holds.
- A required final line end. Many whole lists lack one, and line-buffered writers fail after one.

**Tests.** `TestLargeWithdrawalFromAPipeNeedsTheFlag` and `TestChunkedReplacementWithdrawsManyIDsOnlyIfItIsComplete`. `TestListThatIsCutBeforeItsLastLineWithdrawsNothing` is expected to fail.

**Cost.** A program that sends a whole list in chunks needs `is_complete=true` for a large withdrawal.
