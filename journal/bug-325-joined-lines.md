# Bug 325: a list without its line ends counted as its first CID

State: fixed

**Found by** a model that tested the programs as their users do.

**How it showed.** `curl -d @file` removes line ends. `PUT provided` with such output of `ipfs add` withdrew 99 of 100 ids.

**Cause.** Whatever followed the CID was taken for a name. Only the format of `ipfs pin ls` had a check.

**Fix.** A name that continues with another entry of any known format makes the line bad. A name that merely is a CID does not. A comment or a query string with another CID is bad if its line is the whole list.

**Tests.** `TestListWithoutItsLineEndsHasABadLine` joins 13 formats with and without spaces. `TestNameOrCommentMayBeACID` has the lines that must pass.

**Cost.** A list of one single line whose comment names another CID is refused.
