# Bug 324: a CSV row that starts with "#" was skipped silently

State: fixed

**Found by** a model that tested the programs as their users do.

**How it showed.** `provide --replace` withdrew the ids of rows such as `"#1",CID`, and exited 0.

**Cause.** The reader cut each line at its first `#` before it looked at quotes or cells.

**Fix.** A line that may be a row with a CID is never a comment. It is read if the `#` is quoted or in a later cell. If the line starts with a bare `#`, it is a bad line whose message says so, because neither guess is safe: `--replace` would withdraw a skipped row, and `unprovide` a commented one. A header may name its first column `#`.

**Tests.** `TestRowThatStartsWithANumberSignIsNeverSkippedSilently`.

**Cost.** A table with commented-out rows now exits 2, and withdraws nothing.
