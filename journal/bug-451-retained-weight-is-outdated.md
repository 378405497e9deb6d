# Bug 451: a raised cap or more servers outweigh cut-off old clients

State: open

**Found by** a model that tested the fix of [bug 437](bug-437-restart-forgets-the-shared-cap.md) on the real programs.

**How it shows.** One subnet has 15 upgraded and 9 old clients, which 3 servers count under the default cap of 8. The old ones are cut off, and adoption stays at 62.5%. Then 9 servers join, or the operator sets `max_clients_per_subnet=100`. Adoption reads 80%, and the network steps within `client_retention`. Each trigger did so in 2 of 2 runs, and no step came without one.

**Cause.** The coordinators retain the old clients' weight under the cap, 3. The cap applies at each server, so both triggers raise the weight of the online clients from 8 to 15, while the retained one stays. It needs a subnet with more clients at one server than the cap. [Bug 383](bug-383-newcomer-stands-for-a-missing-client.md) has a third way to an outdated weight.

**What was considered.** Neither was built.

| Option | Why not |
|---|---|
| Restart the dwells when the cap changes | It does not cover added servers, or a `client_retention` above `dwell`. |
| Retain the lowest share instead of a weight | The replicated state needs a new format. Upgraded clients that really arrive would count only after the retention. |

**Test.** `TestCutOffClientsKeepTheirShareWhenOthersGainWeight` is expected to fail.
