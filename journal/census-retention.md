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
| **The retained clients of both versions** | One scale for the whole subnet. Without cuts, 300 random histories stayed within 0.1 points of the bound. With cuts, [an error remains](bug-383-newcomer-stands-for-a-missing-client.md). |

The coordinators still round a weight with a fraction above a sixth to whole clients, against a step. In a network whose clients are all in one capped subnet, that can delay a step by up to one client's weight, an eighth at the default cap.
