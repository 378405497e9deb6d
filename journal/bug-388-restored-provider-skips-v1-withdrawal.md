# Bug 388: a restored provider did not withdraw its records in v1

State: fixed

**Found by** a model that tested real processes.

**How it showed.** A provider went on writing v1 after a backup. It was restored once v1 writes had stopped, and withdrew ids. Nothing was pending, but old readers streamed their records.

**Cause.** The last serial and the expiry of its copies in v1 came from the backup.

**Fix.** For one lifetime after a restore or the loss of a catalog, the claims of earlier runs count as [unknown](ending-withdrawals.md). Their withdrawals go to v1 if their serials were once written there. Those that holders name go there while old readers are served.

**Tests.** `TestRestoredProviderWithdrawsInV1WhatItWroteAfterItsBackup` fails without the fix.

**Cost.** Such a withdrawal shows its region to v1, although the lost run may have written its id only to v2.
