# Bug 360: joiners had no filter coverage after a lowered lifetime

State: fixed

**Found by** a model that tested real processes.

**How it showed.** After `record_lifetime` was lowered and most replicas had joined since, the loss of a rack made never-announced content `UNAVAILABLE` for the whole hold.

**Cause.** A source with an entry beyond the retention K counts for nothing, so that a faulty server can make no entry permanent. Coordinators retain the former parameters for one former H, but entries last for the former K, which is 2.5 H. In between, every honest source looked faulty. Copies of records had their deadlines cut by the same limit.

**Fix.** Coordinators already suspend the filter horizon for as long as such entries can last. A grant now has the end of that suspension as an optional extension, and the limit of both kinds of copy is never below it.

Retaining the former parameters for H + K would need no new field. It was rejected because holds and leases would then keep their former length 3.5 times as long.

The first version put the extension into the leader's batches of decisions too, where it is not last. That stopped all grants through shards, which the coordinator's tests showed. Each coordinator now adds it from its own roster.

**Tests.** `TestJoinerCoversItsFilterAfterALoweredLifetime` fails without the fix.

**Cost.** About 8 bytes in each grant during a suspension. Earlier releases skip the extension, and keep the bug until they and the coordinators are upgraded.
