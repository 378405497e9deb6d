# Bug 386: a restored old provider in serve-both missed withdrawals that only v2 had

State: partly fixed

**Found by** a model that read the code, and confirmed in the simulator.

**How it showed.** An old provider withdrew ids in new-only. After two steps back and `resume-v1-writes` its catalog was restored, and it announced those ids in v1.

**Cause.** The renewal after a restore wrote only the keyspaces that the policy names, and v1 had never seen the withdrawals.

**Fix.** That renewal also writes v2 while the catalog has a schedule for it, and adopts the withdrawals from there.

**Tests.** `TestRestoredOldProviderAdoptsWithdrawalsThatOnlyV2Has` fails without the fix.

**Cost.** One renewal of v2 after such a restore.

**What remains.** Both keyspaces are written at once, so v1 has those records until the adopted withdrawal arrives. A restore that is not detected adopts them only if the cursor of v2 passes them before v1 is filled. `TestUndetectedRestoreAdoptsWithdrawalsThatOnlyV2Has` shows that, and is expected to fail. One pass over v2 at every start during that fill should fix it, and was not built.
