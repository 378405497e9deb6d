# Operators' roles in revisions

**Problem.** Changing an operator meant editing the file of every coordinator and restarting them. The only key that could end a hold at night could also waive records and change every parameter.

**Options.**

| Design | Fault |
|---|---|
| A revision has the whole list, which replaces the files | The first command must guess the list from files that may differ. After it, a lost key or a thief who removes the others ends the network's administration, and the documented file edit silently stops working. |
| The same, with a second list of recovery keys in the files | Two lists and two rules. |
| A revision has a role for each key that a command has named; other keys follow the files | Removed keys need a permanent entry, 33 B each, since `network show` has put them in files. |

The third is built. One rule gives additions, removals, on-call keys and recovery. A flag marks the list, so revisions of earlier releases keep their bytes and signatures.

**Details that were not obvious.**

- Peers keep only the revisions with `ChangesKeys`. A peer that was offline, or only restarts, would lose the revision that added the signer of a later rebuild. So an addition of a full operator sets that flag, and counts against its limit of 255. Removals and on-call keys do not, so no limit can block the removal of a stolen key.
- The leader runs one queued command an epoch. A thief could queue commands for later sequence numbers, so the role is checked again when a command runs.
- No key can remove itself. That prevents a lockout by a mistyped id, and keeps the retry of a command valid.
- Removing an unknown key is an error, since the intended key would stay valid. Removing a removed one succeeds. The leader made this check at first, which made it impossible to revoke a key that only servers' older files list; now the command line makes it, and has `--force`.

**Tests.** `test/sim/coordinator/operators_test.go`, and `TestOperatorsChangeBySignedCommandsAndAnOnCallKeyOnlyDeclaresCrashes` on real processes.
