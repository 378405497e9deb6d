# Bug 221: a coordinator of a grown network refused to replace its damaged log

State: fixed

**Found by** a model that tested deployment, disks and monitoring.

**How it showed.** After growth from 2 coordinators to 3, one flipped bit made one of the first refuse to start. It said that the network needs a new id.

**Cause and fix.** It counted the coordinators of its network file. It now also counts those of its saved revisions.

**Test.** `TestCoordinatorOfAGrownNetworkStartsWithADamagedLogAndItsFirstFile`.

**Cost.** None.
