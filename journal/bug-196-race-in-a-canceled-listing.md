# Bug 196: a canceled `ListProvided` had a data race

State: fixed

**Found by** a model that tested Kubo, the adapter and the CLI under faults, with a program built with `-race`.

**How it showed.** The race detector ended 4 of 4 processes. No answer was wrong.

**Cause.** The event loop read the listing's position, which the caller assigned after its cancellation.

**Fix.** Each part has its own copy.

**Test.** `TestListingThatIsCanceledSharesNoVariableWithTheEventLoop` fails without the fix under the race detector.

**Cost.** None.
