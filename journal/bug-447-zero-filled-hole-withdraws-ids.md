# Bug 447: a list with a zero-filled hole counted as whole

State: fixed

**Found by** a model that tested the fix of [bug 430](bug-430-zero-filled-tail-withdraws-ids.md).

**How it showed.** Saved output of `ipfs add` had 32 KiB of zeros in its middle, as a power loss or a segmented download leaves them. `provide --replace` withdrew 301 of 500 ids, and exited 0.

**Cause.** Only a line that ended with a zero byte was bad. Zeros below the length limit of a line passed as part of a name or a comment.

**Fix.** A line with any zero byte is bad.

**Tests.** `TestListWithAZeroFilledHoleHasABadLine`.

**Cost.** One more scan of each line, which was not measured.
