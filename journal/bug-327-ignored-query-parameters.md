# Bug 327: an unknown query parameter changed what was withdrawn

State: fixed

**Found by** a model that tested the programs as their users do.

**How it showed.** `POST withdraw?name=site` withdrew an id of another group. `?at-expiry=true` would have hidden records at once, and `DELETE group` with a list of CIDs would have withdrawn the whole group.

**Cause.** Handlers read the parameters that they knew, and ignored the rest.

**Fix.** One table has the parameters of each route under `/api/v1`. An unknown, repeated or malformed one gets 400 before the handler runs. `timeout` is accepted everywhere. `DELETE group` refuses a body other than `{}`.

**Tests.** `TestUnknownQueryParameterIsRefusedOnEveryRoute`, `TestNameIsRefusedOutsideAGroupAndTimeoutIsAcceptedEverywhere`, `TestGroupDeletionWithABodyWithdrawsNothing`.

**Cost.** A caller that adds its own parameters, as to defeat a cache, gets 400.
