# Bug 51: replacing a coordinator restored a revoked operator key

State: fixed

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After a rotation of the operator's key, the manual's replacement gave the new coordinator the output of `network show` on a client. Once that coordinator led, it accepted the revoked key and refused the current one.

**Cause.** `network show` printed `operators` from the asked peer's file, and the leader's file alone decided.

**Fix.** A command needs a key that is in the files of a majority of the coordinators; the leader learns each list when it identifies that process. `network show` asks the coordinators, and prints the keys that most of those that answer have. If none answers, it prints none and warns. If all that answer run an earlier release, which reports no operators, it prints the peer's own as before. A later tester (a model) found that printing none there locked the operator out after two replacements (`TestOperatorsOfTheOwnFileStandInForEarlierReleases`).

Rejected: putting the operators into revisions. Either a revision would follow the files, and outdated files would decide again, or the documented rotation by editing the files would stop working. Whoever gives a majority of the coordinators a file with a key still makes it an operator, as documented.

**Tests.** `TestOneOutdatedFileRestoresNoOperator` fails without the fix. The tester's script `revoked_operator_returns.py` passes. Each control passes too.

**Cost.** `network show` makes one more call to each coordinator. While the running coordinators' files disagree without a majority, neither key works.
