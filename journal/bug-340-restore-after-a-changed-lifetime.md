# Bug 340: a restore provided withdrawn ids after a change of record_lifetime

State: fixed

**Found by** a model that tested the programs as their users do.

**How it showed.** After `record_lifetime` was raised, or lowered while no server answered the command, `provide restore` skipped its lookups although holders had dropped the withdrawals.

**Cause.** It compared the age of the backup with the present lifetime, or with that of the network file.

**Fix.** The backup records the lifetime of its time. Every later withdrawal lasts at least that long after the backup: a raise only lengthens them, and after a lowering they last until the retained expiry. The peer's saved revision would not do, since a new disk lacks it. A backup of format 1 counts as young only if the network answers and has never had a second revision.

**Tests.** `TestRestoreJudgesABackupByTheLifetimeOfItsTime`, `TestWithdrawalLifetimeNeverComesFromAChangedOrUnconfirmedParameter`.

**Cost.** Backups have format 2, which earlier releases refuse. One of format 1 needs the network, or `--keep-lapsed`.
