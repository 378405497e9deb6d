# Bug 279: an unsigned claim of a lease let a provider send multihashes in new-only

State: fixed

**Found by** a model that ran seeds 920000 to 925999.

**How it showed.** With seed 924278, the checker reported `multihash_leaked` 40 times. A client was cut off before the step to new-only, and its policy check lapsed. A faulty server on its side then answered a read with `IsLeased` set, and the client's next announce reached 6 v1 stores.

**Cause.** One reply with that unsigned bit, or 3 acknowledgements of an empty `Store`, counted as proof that the policy was current.

**Fix.** A disclosure needs an unexpired [policy timestamp](policy-timestamps.md), which the coordinators sign. The step to new-only waits until the last one that permits v1 writes has expired.

**Tests.** `TestSeedWithASplitLeaksNoMultihash`; the scenarios `false-lease-one` and `false-lease-three` of `TestCheckerReportsEachRemovedMechanism`, which leak without the timestamp's signatures and without its expiry; `policy_timestamp_test.go` in `test/sim/migration`; the tests of `internal/policycheck`.

**Cost.** Without `await_complete`, new-only is reported 75 minutes after v1 writes stop, instead of 3 to 66. On a development network it is 29 s.
