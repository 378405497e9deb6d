# A check of the key filter on real processes

A model that had not written the filter read its code against the [rules](key-filter-model.md#the-rules), and then tried to get a false `NOT_FOUND`, a record that ends before its confirmed expiry, or a withdrawn record that returns. It got none.

Networks had 20 to 36 servers on 3 cores, and mostly a record lifetime of 20 to 40 s, so that runs spanned several K. Each sequence ran once.

| Sequence | Faults |
|---|---|
| Racks and splits | losses of a quarter; splits with a provider on the far side, one for over K; joins during them; the replacement of every server |
| Restores | undetected snapshots of 18 and of 19 of 20 servers, with the intact ones cut off |
| Upgrade | a network of `9970e67`, with 3 servers upgraded late, through its legacy deadline |
| Withdrawals | 4 or 5 replicas down meanwhile, and a restored catalog |
| Others | full joiners, a raised lifetime, upgrades of servers, an outage and a rebuild of the coordinators, and 45 random faults under the history checker |

Two runs that shared the cores with another network ended with `UNAVAILABLE` for stored records, mostly refused for overload. Both had 40 to 60 servers at that point. Smaller turnovers passed when they ran alone; the full sequences were not repeated. The command that lowers the lifetime failed in its run, so that case is untested here.

## Records that only the filter protects

A `STORED` record is on 15 replicas, so most runs pass even with a broken filter. In two runs, 17 of 20 servers were therefore full, and each record had exactly 3 holders. The 17 were replaced, wiped and crashed, and after each such fault the holders were cut off. Only filter entries then kept those keys from `NOT_FOUND`.

| Build | Lookups of those keys in the splits | `NOT_FOUND` |
|---|---|---|
| With a running provider and short lifetimes | 599 | 0 |
| Without a provider, so that only copies carry the entries | 503 | 0 |
| The same, with copies that drop their entries | 355 | 267 |

With a running provider that defect went unnoticed, because retries and refreshes refilled the filters.
