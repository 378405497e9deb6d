# Bug 282: a downgrade without a handoff counted as no loss

State: fixed

**Found by** a model that traced seed 3100976.

**How it showed.** In new-only, two of a record's 3 holders were cut off, and the third restarted as `wayfern-v1` without `prepare-downgrade`. Lookups answered `NOT_FOUND` during the split. So they did after 3 suspects restarted as `wayfern-v1`.

**Cause.** Coordinators reasoned that a server that renews v1 is not cut off. They removed it from v2 as a departure, which is no loss, and stopped renewing its suspicion there. But it had handed nothing off, so it still was one of the 3.

**Fix.** Both exemptions apply only while v2 is *redundant*: v1 is complete and v2 is not, under the latest and the installed policy. It is the condition that already waives the gaps of a depleted v2. Otherwise such a server is a loss like any other, also while it is only overdue.

| Option | Result |
|---|---|
| No exemption | A rollback in serve-both leaves suspects for 49 h, although no lookup needs v2. |
| Exempt while v1 is complete | The three scenarios pass. But if both keyspaces are complete, a new reader accepts an absence in v2 alone. |
| Exempt while v2 is redundant | Chosen. |

**Other removals.** Every way out of a keyspace was then checked:

| Removal | Counts as a loss |
|---|---|
| Expiry, also of a refused or revoked server | yes |
| Expiry in v2 alone: a downgrade, or a failed v2 store | unless v2 is redundant |
| A wiped, damaged or restored disk | yes, and now at once ([bug 283](bug-283-replaced-disk-is-judged-late.md)) |
| A stop or `prepare-downgrade` | no; see [bug 284](bug-284-leave-precedes-the-handoff.md) |
| A new address | no, and the disk stays listed |
| `declare-crashed` | no, by the operator's decision |

**Tests.** `TestUnpreparedDowngradeHidesNoRecord` runs the three scenarios, and `TestUnpreparedDowngradeIsALossUnlessTheKeyspaceIsRedundant` each policy.

**Cost.** Three unprepared downgrades in one region hold their keys for 49 h, or until an upgrade, `declare-crashed`, or a step back that makes v2 redundant.
