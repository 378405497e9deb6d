# Bug 38: a graceful stop hid a rolled-back store

State: fixed

**Found by** a model that tested the coordinators.

**How it showed.** A backup started at a new address, was refused as a duplicate, and got SIGTERM. Its next start was accepted, and a `STORED` id was `NOT_FOUND` in a split.

**Cause.** `Leave` added 2 to a counter that no coordinator had checked.

**Fix.** A process whose disk was never accepted changes no counter and sends no `Leave`. The leader still reports a duplicate before a stale counter, so a refused copy discards nothing.

**Tests.** `TestStopOfARefusedBackupKeepsItStale`. The tester's `sigterm_hides_rolled_back_disk.py` passes.

**Cost.** `prepare-downgrade` fails on a former member that the coordinators have refused since its start.
