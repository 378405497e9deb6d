# Bug 457: the checker demanded a withdrawal whose holders had all lost their disks

State: fixed

**Found by** three seeds at `fc6a40cf`, as `withdrawn_record_streamed`, which a model traced.

| Seed | After the withdrawal was confirmed | Where the live record came from |
|---|---|---|
| 4364642 | All 14 servers returned to earlier snapshots, and one of them was the provider. | The provider's catalog, and every store. |
| 4363470 | 12 of 13 servers were wiped, among them the provider. | The 13th had left v2 before the withdrawal, and returned with its store. |
| 4364475 | 6 of the 7 servers of v2 returned to earlier snapshots. | The 7th was cut off during the withdrawal. |

**Cause.** The rule took a confirmation as proof that repair could deliver the withdrawal. In the first seed no disk of the network has it, so no protocol can tell the run from one without that call. In the others v1 still has it, and results omit the record. But no server of v2 has it, which is the [stated limit](../docs/guarantees.md#fault-model) of every write, and in new-only there would be no other keyspace.

**Fix.** Holder lists also name the servers whose copies are withdrawn. A streamed record is allowed only if, in the reader's own keyspace or a required one, such servers were seen since the call and each has lost its disk afterwards. One intact holder keeps the rule in force, and so does a withdrawal that reached nobody. The rule for results is unchanged. A second model reviewed the change, and found that its first version accepted any keyspace.

**Tests.** `TestStreamedRecordIsAllowedOnlyIfItsWithdrawalIsDestroyed`. With only this change to `fc6a40cf`, the three seeds have no violation, and the seeds of bugs [455](bug-455-withdrawal-skips-lost-claims-in-v2.md) and [456](bug-456-displaced-holders-stream-withdrawn-records.md) have as many as before.

**Not built.** A server could apply the withdrawals of its v1 store to its v2 store. That helps only where both keyspaces give it the same id, so only in a network of one region. In seed 4363470, the holders' conversions brought the withdrawal to v2, 16 s after the step to prefer-new.
