# Seed 6876: a stated exception reported as a violation

At `a2fcbd8`, `wayfern-lab seeds --first 6876 --count 1` reports `missing_in_split` twice. This is a checker defect. Both answers are the first exception of [promise 5](../docs/guarantees.md#5-splits): an unconfirmed renewal, after the last confirmed expiry, whose holders are all cut off and presumed crashed. The checker was [changed later](unlisted-holders.md), and not with the fix below.

## The run

It has 15 servers, F = 5, L = 3 s, G = 10 s, a record lifetime of 14 s and a recovery allowance of 6 s.

| Time | Event |
|---|---|
| 13.08 s | Partition A starts. Servers 5, 9, 11 and 14 are on one side, and 7 and 13 on the other. |
| 16.3 s, 31.3 s | Readers 22 and 28 start. They are on no side of A, so they reach both. |
| 23.00 s, 25.87 s | Contents 16 and 19 are `STORED`, until 36.95 s and 39.82 s. |
| 31.57 s | Partition B cuts servers 5, 7, 9, 11, 13 and 14 off from all other peers. The providers are 7 and 5. |
| 35.9 s | The coordinators remove those six and suspect a split. |
| 43.88 s | The last lease of these contents that reached a server outside the six expires. |
| 46.5 s | The hold ends, after G. |
| 48.96 s, 52.30 s | Holder lists show renewals of contents 19 and 16 on 3 or more of the six, so the checker counts them as stored. |
| 49.63 s | A heals. Its recovery allowance lasts until 55.63 s. |
| 52.92 s, 54.90 s | Reader 28 gets `NOT_FOUND` for content 16, and reader 22 for content 19. **Both are reported.** |
| 56.24 s, 56.30 s | Readers 28 and 26 get `NOT_FOUND` for content 16. Both count as stated exceptions. |
| 56.63 s | B heals. By 58.96 s all 15 servers hold both records. |

## Cause

`findCutoff` returns the start of the earliest fault that separates a holder from the reader, and includes each fault's recovery allowance. It also treats a reader on no side as separated from every side. So until 55.63 s it dates the loss of all six holders from A, at 13.08 s, instead of from B, at 31.57 s.

`classifyKeyspaceLoss` takes a confirmation that began after the loss as proof of other holders. The announces began at 22.95 s and 25.82 s, between the two starts, so it judges the holders available.

## Evidence

Traced in the simulator, from the history, the logs and temporary print statements:

- The checker's loss times are all 13.08 s for the two reported lookups, and all 31.57 s for the two at 56 s, with the same holders of content 16.
- Each reported lookup had 7 authoritative answers, the absence quorum of a view with 9 members. None of the six was a member.
- From 45.63 s until B healed, every holder list of the two contents named only servers among the six.
- Both providers warned of lapsing records from 36.4 s until after the heal, with an earliest expiry that stayed at 39.48 s and 39.68 s.

Inferred: none of the later renewals was confirmed. They reached at most 6 servers, and the write quorum of the 15 is 10. The providers' confirmed expiries were not traced for each content.

## Records reported `STORED`

Both records had been reported `STORED`, but their confirmed expiries had passed at least 9 s before the lookups. Nothing here affects a record within its confirmed expiry. The defect cannot hide such a miss either, since cut-off holders never excuse a record that the checker knows to be confirmed.

## A fix, not merged

Commit `3a052a4` on the branch `seed-6876-fix` makes `findCutoff` prefer an active fault to one in its recovery allowance. With it, the seed's history has 0 violations and 6 stated exceptions, and seeds 6860 to 6889 have no violation. `TestCheckerReportsEachRemovedMechanism` passes, and so does a new boundary case in `lab/checker` that fails without the fix. It turns two violations into exceptions, so it needs an independent check.

## Two gaps in the checker, found by reading

- No runner emits `lease_confirmed`, and this history has none. So `confirmed: false` in a report means only that the expiry of the announce has passed. A wrong `NOT_FOUND` for a confirmed *renewal* whose holders are all cut off would count as a stated exception.
- `findCutoff` treats a reader on no side of a partition as cut off, although the simulator and `isConnected` let it reach all peers. That could excuse a miss of an unconfirmed record with a reachable holder. The fix does not change this.
