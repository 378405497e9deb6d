# Late copies and retained records

## Problem

Every view change started bulk copies. After a split of 25 s on 60 machines, reconciliation carried 25 GB in a network that held 18 GB. Under steady churn each copy moved twice: to the successor of a crashed server, and then to a joiner, while the displaced holder deleted its own.

## The model

A throwaway model had one key, a removal 10 s after each crash, and 1,000 schedules a row. It counted the runs that lost the record, and those left with fewer than F+1 sources, where absence needs a waiver.

| Schedule | Copy at once | Late, all rules | Without the spread | Without the push of waiting replicas | Without urgency |
|---|---|---|---|---|---|
| 3 holders: 1 lost, later 2 | 0 / 0 | 0 / 0 | **1,000** / 0 | **157** / 0 | 0 / 0 |
| 6 waves of 3, every 15 s | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / **57** |
| 6 waves of 6, every 70 s | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | **11** / **994** |
| 6 waves of 6, every 15 s | 0 / 0 | 0 / **189** | 0 / 189 | 0 / 189 | **44** / 996 |
| 6 waves of 9, every 15 s | 0 / 0 | 0 / **676** | 0 / 676 | 0 / 676 | **570** / 1,000 |

The design lacked the push: a replica that waits for its copy still acknowledges writes, and may be one of 3 holders. The last two rows are the price of waiting. If 30% of a set dies every 15 s, no record is lost, but absence can be.

## Figures

`go test ./test/sim/recovery -run BytesMoved -v -timeout 0 -movement-servers 50 -movement-entries N`, with default timers, 30% churn an hour, production's share of writes, and two hours of churn beforehand. One run each. Splits and restarts are the excess over a control run, as shares of the stored records and of their bytes. Bytes are whole messages. Churn is bytes over what joiners must download, entries and leases.

| Code, entries a server | Churn | 25 s split of 30%: records, bytes | Rolling restart: records, bytes | 20 copies after a loss of 5% |
|---|---|---|---|---|
| Before (`44b14c8`), 6,000 | 2.25 | 39%, 45% | 19%, 67% | 20 s |
| Delay only, 6,000 | 1.90 | 0.10%, 3.4% | 2.0%, 41% | 6 min |
| Retention only, 6,000 | 1.61 | 21%, 30% | 1.4%, 52% | 20 s |
| Both, 6,000 | 1.50 | 0.06%, 3.3% | −0.2%, 42% | 6 min |
| Both, 33,000 | **1.26** | **0.07%, 0.92%** | **0.23%**, 6.1% | 6 min |

Against entries alone, without their leases, the last churn figure is 1.49. What a restart still costs does not grow with the store: about 300 kB, mostly first requests of sessions, and the two views that each neighbour is handed. That misses 1% of the bytes at 33,000 entries a server.

Pacing has only a test of its rate. Its effect on lookup latency was not measured.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How does a successor count the covering replicas? | From its former view. The one that has waited longest counts right. | Probes: a timeout under overload would make the copy urgent. |
| Who spreads? | Each survivor, with two replicas, which restores 3 holders. | With all replicas: writes in flight make that 19 × 19 sessions a removal. |
| What does a graceful stop wait for? | F+4 caught-up replicas, which is normally true at once. | Nothing: stopping a whole set would lose its records. |
| Does a retained key keep its coverage? | No. The handoff is as before, but hides instead of deleting. | Keeping it: the map is saved with every renewal, and would grow with every view. |
| When does a server without a lease repair by its routing table? | After 60 s. | At once: the small side of a split copied three times its keys. |

## Retained records must be invisible

The first plan kept them as ordinary records. They fall behind by 4.5% an hour, so any comparison with them lists the whole range, at 9% of the records' size. A returning server must read its temporary successors, so by calculation a restart would have cost that much again. Sessions therefore skip retained keys, as if they were deleted, and a write reveals only its own position. That is a safety rule, since a copier must see every acknowledged write. It has to survive a crash, so a regained key is writable only once the saved state no longer lists it as retained.

## What the measurements found

| Symptom | Cause | Effect of the fix |
|---|---|---|
| A rolling restart listed 346,000 records. | A source has all records of some keys and nearly none of others. Replica keys interleave at deep bits, so every range differed. | Two sessions, divided by coverage: 26,000. Dividing by pending keys, my first guess, left 255,000, since a demoted successor has none. |
| Returning servers sent 4.0 MB of mostly lists to sparse successors. | They listed old records that the source cannot have. | Listing the newest quarter: 2.0 MB, but 5,699 records for 2,715, since such sessions no longer took turns. With turns: 1.5 MB and 1,729. |
| Survivors pushed whole ranges to a waiting successor. | It judged its pending keys before it adopted the view that its reply named. | None since. |
| One of 400 seeds reported a record on 3 holders missing. | A copier counted two waiting successors as copied holders. | A source now counts only for the epochs since its gap. |
| Reading that code. | A wiped server counted its own former disk as copied. | `TestCopyNeedsTheLastListedHolder` gave a false `NOT_FOUND` without the fix. |

By reading, both false answers were possible before copies waited.

## A restart during a spread

A reviewing model suspected that a restart forgets a spread. It does, since only the view is saved, but no wrong answer follows: a reader closes the successor's gap from the former replicas, and the first repair round after a start restores 3 holders. `TestRestartBeforeASpreadLosesNoRecord` shows both, and needed no change of the product.
