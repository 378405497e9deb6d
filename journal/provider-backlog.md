# One table for a provider's unconfirmed ids

Problem: one fact, that a keyspace may lack some ids and must have them by some time, was held by seven mechanisms: the backlog, the deferral, the lease retry, a fill's bucket count, the verification lap, the fill's deadline and a watermark. Each knew another part of it, so six functions translated between them. Bugs 202, 223, 224, 238, 239 and 240 were all such translations.

## The table

A row of `announce/backlog` has a keyspace, a range of offsets and a range of serials. Its state says what sends it.

| State | Sent by | Replaces |
|---|---|---|
| `Sending` | the call, stream or retry that owns it | the pending sets |
| `Failed` | the retrier, after a backoff | the backlog's list and its overflow |
| `Deferred` | the retrier, after the transfers before it | the deferral |
| `Unleased` | the lease sender, during a long transfer | the lease retry's queue |
| `Unfilled`, `Unconverted` | the rotation, at its pace | the bucket count |
| `Unverified` | the rotation | the verification lap |

A row has two times. `Expiry` is until when its ids were confirmed in this keyspace, which decides "at risk" and the backoff. `FillDeadline` is until when another keyspace serves them, which decides the rate limit. Bug 238 came from keeping both in one field.

One rule moves ids between rows: a page takes its offsets from the rows that existed when it began, and adds what it did not confirm, with the times of what it took. Retries are for one keyspace, so a failed renewal in one no longer touches the fill of another. That removed the watermark and the rules by which a sweep skipped a fill.

## Options

| Option | Verdict |
|---|---|
| Rectangles that any write subtracts | Each subtraction leaves up to four. Pages take only offsets, from rows whose serials they cover, which leaves two. |
| Keep the multihashes of failed ids in memory | The catalog can list ids by serial. A row then needs no list, and exact rows survive a restart. |
| One worker for everything, by earliest deadline | A throttled transfer can last for days, and leases must pass it. So there are three senders over the one table, and only retries are ordered by deadline. |
| Retry failed renewals in all keyspaces, as before | It needs the rules for skipping a fill. |

## Results

- Both remaining tests of bug 238 pass.
- The review expected 400 to 600 fewer lines. The package has about 350 more: 90 read the earlier state, and the table is general where the old fields were special cases. The gain is in the rules, and that they now have unit tests.
- Of about 300 simulated tests, the first version failed three. A restart that read its few pending ids by serial converted them again. A provider whose v1 records had lapsed dropped those rows with v1, and then filled v2 at leisure while its status showed no risk; the random test found that. The third expected a retry to skip the unfilled part of v2, and now expects all its ids there.

## Limits

- A state of format 2 or 3 restarts an unfinished fill or verification from its cursor, and retries its pending ids in all keyspaces at once.
- Beyond 1,024 rows of a kind, or 8 in the saved state, neighbors are merged. Their retry then compares digests for more ids.
