# Bug 82: `max_entries_per_writer` blocked a catch-up

State: fixed

**Found by** a tester (a model) of the replicas.

**How it showed.** With a quota of 1,000 and ten providers of 900 ids, a wiped server never became ready.

**Cause.** Copies were charged to their source. A catch-up also got only three quarters of `max_lease_bytes`, although renewals may fill a source to all of it.

**Fix.** Pulls and members' pushes are charged to nobody, and a catch-up may use the whole lease quota.

**Tests.** `TestWriterQuotaDoesNotBindACopy` and `TestStoreThatRenewalsHaveFilledCanBeCopied` fail without the fix. `writer_quota_blocks_catch_up.py` and its control pass.

**Cost.** One faulty member can fill `max_entries`. Before, it needed a second key at the default quotas.
