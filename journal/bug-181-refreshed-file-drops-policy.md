# Bug 181: a newer network file made a peer discard its saved policy

State: fixed

**Found by** a model that tested the fixes of renewal and of leaks.

**How it showed.** A cut-off old reader that had adopted new-only restarted with a network file in which one coordinator had changed. It then got `FOUND`. This was a regression from the fix of [bug 169](bug-169-policy-of-another-network.md).

**Cause.** Such a file supersedes the saved revisions, and the policy's certificate was no longer one of a majority.

**Fix.** The peer state has its network id, in an extension that earlier releases skip. A state without one shows its network by one signature, of a coordinator in the network file or in the saved revisions, since signatures cover the id.

A first fix accepted only a signer in the network file. It still lost the policy after 2 of 3 coordinators were replaced.

**Tests.** `TestSavedPolicyOutlastsANetworkFileWithMoreCoordinators` fails without either fix. `TestSavedPolicyOutlastsAMissedReplacementOfAllCoordinators` fails with the first; it has servers, an old reader and a new provider, in both formats. The tester's `refreshed_file_forgets_new_only.py` passes with 3 replacements, as does its control.

**Cost.** 18 bytes of state.
