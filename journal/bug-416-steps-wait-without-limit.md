# Bug 416: a phase step can wait without limit

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** A step waits for as long as a range has no upgraded holder, or a provider's records cannot be converted. `migration status` names the remedy. Likewise, a store without up to 500 MB of free space stops merging, and its reads slow down until an operator frees some.

**Cause.** Only an upgraded holder can prove a range complete (`migration/passes.go`), and a merge needs space for its output (`store/disk/merge_space.go`).

**Test.** `TestMarkDoesNotWaitForARangeWithoutAnUpgradedHolder` is expected to fail. The blocking provider and the merges have none.
