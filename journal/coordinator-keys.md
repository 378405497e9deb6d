# Replacing a coordinator's key

Coordinators' keys are in every peer's network file, and a file cannot change everywhere at once. A certificate names its signers by index, so a peer rejects one that has a signature of the other key at the replaced index. That applies in both directions, and to the certificates that peers have saved.

| Option | Verdict |
|---|---|
| Two keys for one index during an overlap | Three rollouts instead of one. Peers must also dial two identities, or they lose their leases while that coordinator leads. |
| A succession statement, signed by a majority and carried in certificates | The only option that needs no new file on clients. It adds at least 230 bytes to each certificate with a replaced signer, for ever, and a chain to verify. Not built. |
| Keep the replaced coordinator stopped during the rollout | Chosen. The other four sign everything, and both files accept that. No code changes. |

The first guess was that saved certificates would break this, since a policy can be months old. They do not outlast the procedure. Restarting the coordinators empties the leader's cache of certificates. A server that restarts with the new file drops a saved policy that no longer verifies, and gets it again with its first grant; its graceful leave gives its region a new view.

`TestRelease` runs the guide on six network namespaces, with a lookup loop on a server and on a client that keeps the old file:

| Timers | Run | Client before the new coordinator starts | The same client afterwards | Server |
|---|---|---|---|---|
| production | 152 s | 178 of 178 found | 45 of 45 | 223 of 223 |
| development, in new-only when the key changes | 68 s | 83 of 83 | 13 of 13 | 96 of 96 |

The client with the old file kept finding the record after the last step because finding needs no new certificate. It is expected to fail on the next policy that the new key signs, so the guide says to update every peer first. The cost of this option is that the network has one spare coordinator instead of two for as long as the rollout takes.

## A full disk

The coordinators' log had its own Pebble database, without the record stores' handling of write errors, and needed a restart after a full disk. It now uses their database, which reopens itself. A write that failed may prove durable after reopening. That is harmless here, because the only next write is the retry of the same record under the same key.

A run on a full 8 MiB tmpfs recovered within 5 s of freeing the space, and showed another defect: `/readyz` answered 200 throughout, because Raft's state still named a leader. A coordinator whose write is being retried is now not ready.
