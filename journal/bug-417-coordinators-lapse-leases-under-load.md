# Bug 417: coordinators lapse leases at three times the production load

State: open

**Found by** a model that ran `wayfern-lab coordinators --load-factor 3`.

**How it shows.** 3 of 4 runs failed, one with 232,643 lapsed leases after the leader's crash. Twice the load failed on 11 cores. The production load passes.

**Cause.** Not traced beyond a lack of CPU time; the hosts were starved. More coordinators or event loops were not tried.

**Test.** `wayfern-lab coordinators --load-factor 3`, which `make test` does not run.
