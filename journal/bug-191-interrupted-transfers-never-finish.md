# Bug 191: a transfer that kept being interrupted never finished

State: fixed

**Found by** a model that tested renewal, as a lead; reproduced in the simulator.

**How it showed.** A provider with `max_announce_rate` was restarted each time that it had sent about half of 2,000 ids. After 10 runs, the same 871 had no record as after the first.

**Cause.** A digest covers a whole cell, and each retry sent a differing cell from its first record.

**Fix.** If a server has a part of a cell of over 64 records, the transfer starts at a random record. Servers thus get different parts, which repair also spreads.

**Tests.** `TestTransferThatOutlastsEachRunOfItsProviderFinishes` fails without the fix.

**Cost.** Repair can copy records that such a transfer has yet to send. A retry still sends the whole cell.
