# Seed 3739: a reader crosses a split through a relay

At `a2fcbd8`, `wayfern-lab seeds --first 3739 --count 1` reports:

    missing_in_split (1): v1 reader 45 got not_found for content 24 during [42.696s, 45.143s],
    but provider 42's record was stored at 28.734s until 53.829s (confirmed: false)

## Verdict

This is the first exception of [promise 5](../docs/guarantees.md#5-splits). The record was never reported `STORED`, all its holders were cut off and presumed crashed, and none was listed again before the lookup ended. The checker counts 10 other answers for this content as that exception. It reports this one because the reader was on the holders' side of the partition.

The verdict reads "cut off" as cut off from the coordinators when the holders were removed, with the exception lasting "until a holder is listed again". During the lookup the reader could reach two holders, but its view did not name them. The guarantee does not say from whom the holders are cut off, nor that they may be reachable meanwhile.

The checker was [changed later](unlisted-holders.md).

## Traced

Temporary logging recorded each new view, the evidence of each lookup of the key, and the calls of peers 17, 27 and 45 from 40 s to 47 s. The history was byte-identical with it. A view's time is when the first server adopted it.

| Time, s | Event |
|---|---|
| 19.631 | A partition cuts servers 17, 27, 31 and 38 and clients 42, 43 and 45 off from all others, including the coordinators. |
| 20.512 | Provider 42 announces content 24. Only 17, 27 and 38 store it. The call ends `UNCONFIRMED` at 36.474. |
| 23.802 | The view of epoch 13750 removes the four servers, which are suspects. |
| 33.317 | The operator's `declare-crashed` is committed, and no suspect remains. |
| 40.812 | Holder 38 stops. |
| 40.993 | Churn starts server 50. A peer created after a partition began is on no side, and reaches both. |
| 42.149 | Epoch 22750 lists server 50. |
| 42.696 | Reader 45's call begins. Its reads start at 44.572. |
| 45.143 | 18 of the 20 replicas of epoch 22750 have answered with authority and no gap. The lookup asked no holder, and ends `NOT_FOUND`. |
| 45.628 | The partition ends. |
| 46.131 | Reader 18 receives the record. |
| 47.075 | Epoch 25750 lists holders 17 and 27. At 49.030, 22 servers hold the record. |

From 40 s until the partition ended, reader 45 completed calls only to its own side and to server 50. So the other 17 answers came through server 50 as a relay.

In a control run, server 50 was put on the majority's side of that partition. The seed passed. The same call was still unanswered when its reader stopped, and ended as aborted.

## Read in the code

`findCutoff` in `lab/checker/fault_index.go` counts a holder as cut off if it is on another side than the reader, or within a lease after the partition's end. Neither holds here. The rule assumes that a reader on the minority side cannot collect an absence quorum, which is false once a peer on no side relays for it.

Any run in which a server joins during a partition can therefore have an incomplete partition, and tests less isolation than its timeline suggests.

## Records reported `STORED`

Inferred from the quorum sizes, not tested here: this cause cannot hide one. A confirmed write is on at least 18 of 20 replicas. A server gains authority only from F+1 = 3 sources that cover the epoch, and those include a holder. A relay changes a reply's path, not the evidence that the reader needs. The run has no other violation.

## Not traced

- Holder 27 had replies from coordinators through server 50 from 43.364 s, yet was listed only at 47.075 s. Server 31 was listed at 45.081 s. The overload from 40.8 s and the single relay are the likely cause. The exception puts no bound on this delay.
- Why the reads began 1.9 s after the call. The reader's admission queue is the likely cause.
- Seeds 6876 and 9084, which have a similar report.
