# Bug 134: released servers blocked announces without coordinators

State: fixed

**Found by** a model that tested the fixes of the migration.

**How it showed.** With servers of `e1c6e05`, a provider of the new build stored nothing from about 6 s into a coordinator outage. No release had this bug.

**Cause.** The first fix of [bug 1](bug-1-v1-writes-beyond-a-split.md) had servers report their write grace in a new extension, which released ones never send.

**Fix.** The provider sends an empty `Store` instead, which every release acknowledges exactly while it would acknowledge a write. The extension is gone.

**Tests.** `TestProviderThatStartsWithoutCoordinatorsStoresForTheWriteGrace`. The tester's `released_servers_block_announces.py` passes.

**Cost.** One more round trip for each policy check during an outage.
