# Bug 181: a newer network file made a peer discard its saved policy

State: fixed

**Found by** a model that tested the fixes of renewal and of leaks.

**How it showed.** A cut-off old reader that had adopted new-only restarted with a network file in which one coordinator had changed. It then got `FOUND`. This was a regression from the fix of [bug 169](bug-169-policy-of-another-network.md).

**Cause.** Such a file supersedes the saved revisions, and the policy's certificate was no longer one of a majority.

**Fix.** One valid signature of a listed coordinator is enough to show the policy's network.

**Tests.** `TestSavedPolicyOutlastsANetworkFileWithMoreCoordinators` fails without the fix. The tester's `refreshed_file_forgets_new_only.py` passes.

**Cost.** None.
