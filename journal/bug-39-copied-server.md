# Bug 39: a copy of a server renewed beside the original

State: fixed

**Found by** a model that tested the coordinators.

**How it showed.** Two processes with one key and one `advertise` were both leased. With an empty store the copy kept taking the listing. With a copied one it later took over, and a `STORED` id was `NOT_FOUND`.

**Cause.** The leader told processes apart by address and counter, which a copy shares. The original answered the copy's dial-back.

**Fix.** Each start is dialled back with a random process id, which any other process refuses. The listed address is asked first, which also stops a copy at a new address whose counter is one ahead. After its first grant a process adds a random jump to its counter, so two copies never renew in step. Earlier releases skip the id, so the check holds once coordinators and the original are upgraded.

**Tests.** `TestSecondServerWithTheSameAdvertisedAddressIsRefused`, `TestCopyWithAnUnreportedCounterDoesNotTakeTheListing`. The tester's `duplicate_server_same_advertise.py` passes. `copied_disk_renews_in_step.py` cannot finish its set-up: it waits for the readiness of a server that restarted beyond a split, which [bug 13](bug-13-restored-disks.md) now withholds. It passes when it waits for the lease instead.

**Cost.** A restart takes a dial-back, a second renewal and an epoch before the first acknowledgement. A move waits [half](bug-159-distant-original.md) of `renew_interval` for the old address. Not measured.
