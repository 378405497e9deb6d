# Bug 195: pins that were joined on one line counted as one

State: fixed

**Found by** a model that tested Kubo, the adapter and the CLI under faults, as a lead.

**How it showed.** With `echo $(ipfs pin ls)`, `provide --replace` exited 0 and withdrew every id but the first.

**Cause.** The rest of the line passed for the name of the first pin.

**Fix.** A line with a second CID and pin type is invalid, so nothing is withdrawn.

**Test.** `TestPinsThatAShellJoinedOnOneLineWithdrawNothing` fails without the fix.

**Cost.** A pin whose name has that form is reported as a bad line.
