# Bug 243: `wayfern-lab run` printed PASS for a failed scenario

State: fixed

**Found by** a model that compared the lab's output with its exit code.

**How it showed.** A run that missed `expected_phases`, or one of the file's `targets`, began its report with `PASS`, ended it with `Scenario FAILED`, and exited 1. Nine servers that never upgrade, with prefer-new as an expected phase, show it on real sockets.

**Cause.** The report includes the checker's, whose verdict covers only the history. The file's targets are not in the history.

**Fix.** Both lines have the run's verdict. The exit code was right, and so was JSON, where `passed` is the run's verdict and `check.passed` the checker's. No other command includes one verdict in another.

**Tests.** Two cases of `TestPrintedVerdictsMatchTheExitCode` fail without the fix.

**Cost.** None.
