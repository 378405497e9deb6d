# Bug 386: a restored old provider in serve-both missed withdrawals that only v2 had

State: partly fixed

**Found by** a model that read the code, and confirmed in the simulator.

**How it showed.** An old provider withdrew ids in new-only. After two steps back and `resume-v1-writes` its catalog was restored, and it announced those ids in v1.

**Cause.** The renewal after a restore wrote only the keyspaces that the policy names, and v1 had never seen the withdrawals.

**Fix.** That renewal also writes v2 while the catalog has a schedule for it, and adopts the withdrawals from there.

**Tests.** `TestRestoredOldProviderAdoptsWithdrawalsThatOnlyV2Has` fails without the fix.

**Cost.** One renewal of v2 after such a restore.

**An undetected restore** adopted them only if the cursor of v2 passed them before v1 was filled. Now each run makes one pass over a keyspace that has a saved schedule, as soon as the policy no longer names it while v1 is being filled. The pass is repeated until every id is confirmed, for at most `record_lifetime`. `TestUndetectedRestoreAdoptsWithdrawalsThatOnlyV2Has` had 24 live copies without it. It costs an old provider one unpaced renewal of v2 at such a step back, and at each start during the fill.

**What remains.** Both keyspaces are written at once, so v1 has those records until the adopted withdrawal arrives. `TestRestoredOldProviderWritesNoWithdrawnIDToV1` shows that while v2 answers no write, and is expected to fail. Without that fault it saw no live copy. If v1 waited for v2, an outage of v2 would let the other records lapse.
