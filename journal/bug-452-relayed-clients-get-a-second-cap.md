# Bug 452: relayed clients get a second cap, and cause a step back

State: open

**Found by** a model that tested the fix of [bug 437](bug-437-restart-forgets-the-shared-cap.md) on the real programs.

**How it shows.** One subnet has 36 upgraded and 10 old clients (78%), under the default cap of 8. In prefer-new, the old ones lose their links to 5 of the 6 servers, and reach those through the sixth. `step_back_adoption` falls to 64%, and the network steps back within 10 s, in 2 of 2 runs. With 4 servers it did so in 1 of 2 runs, and in the one run of `6739bd8b`.

**Cause.** A relay can attest any address, so a server counts all relayed clients as one further subnet. The old clients then no longer share a cap with their upgraded neighbors, and their weight rises. No client is missing, so nothing that the coordinators retain prevents it. By reading, relayed upgraded clients can cause a forward step in the same way.

**What was considered.** Neither was built.

| Option | Why not |
|---|---|
| Count the attested address | One faulty relay could then give its identities any number of caps. |
| Keep the subnet of a session's last direct heartbeat | A restart of the client or of the server forgets it, and a server that was never reached directly has none. |

**Test.** `TestRelayedClientsOfACappedSubnetKeepTheirShare` is expected to fail.
