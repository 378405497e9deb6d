# What the census retains

The problem is that of bugs [341](bug-341-full-subnet-hides-old-clients.md) and [344](bug-344-departed-peers-open-a-gate.md): a missing client may be cut off or gone, and neither may cause a step. Reports and the replicated state had to keep their formats, so that the fixes roll through a running network.

## Clients beyond the table

| Option | Result |
|---|---|
| Count them as old | By reading, a subnet of upgraded clients blocks every step. |
| A limit for each subnet and version | By calculation, 1,000 upgraded and 200 old clients read as 50%, and cause a step back. |
| A random sample of sessions | It can miss the last old client, and its error lasts as long as the sample. |
| **All sessions while there is room, and then rates of heartbeats** | Exact up to 32,768 clients at a server. No version is ever invisible. |

## The cap of a subnet

The clients of a subnet share its cap, so one's weight depends on the others, while the coordinators retain weights of earlier times.

| Who shares the cap | Result |
|---|---|
| The online clients | By calculation, 32 upgraded clients and 20 cut-off old ones read as 72%, above the gate, instead of 62%. |
| Each version's online clients, and the other's retained ones | The first attempt. It was right for a cut, but departed upgraded clients then diluted only the old ones: a random history read 45.2% at a true 41.2%, without any cut. |
| The retained clients of both versions | The second attempt. It was right for one subnet, but [a restarted server](bug-437-restart-forgets-the-shared-cap.md) had forgotten them, and [departed clients](bug-438-departed-clients-dilute-a-subnet.md) lowered a subnet's weight among others. With cuts, a bound was off in 14 of 100 random histories of one subnet, by up to 1.9 points. |
| Two reports, one for each direction of a step | Not built. It needs a new message format, and a restart would still forget. |
| **The online clients, and the coordinators add no missing weight to the total** | Servers keep no state, and may be of any release. With cuts, [an error remains](bug-383-newcomer-stands-for-a-missing-client.md) in 20 of the same 100 histories, of up to 2.9 points. |

The coordinators still round a weight with a fraction above a sixth to whole clients, against a step. In a network whose clients are all in one capped subnet, that can delay a step by up to one client's weight, an eighth at the default cap.
