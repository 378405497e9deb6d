# Bug 56: a replayed provide call undid a replacement

State: fixed

**Found by** two models, which tested the clients and the providers.

**How it showed.** A recorded provide call, sent again without the token, restored an id that `--replace` had withdrawn.

**Cause.** Only `unprovide` told the order of provide calls about its withdrawals.

**Fix.** `ReplaceProvided` reports each withdrawal, and the API notes it as it does for `unprovide`.

**Tests.** `TestReplayedProvideCallDoesNotUndoAReplacement`. Both testers' `replay_undoes_replace.py` pass, with and without the trigger.

**Cost.** None.
