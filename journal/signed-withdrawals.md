# Signed withdrawals

**Problem.** A withdrawal only ended renewals, so lookups returned the record for up to 48 h ([bug 11](bug-11-expiry-after-withdrawal.md)), and a restored catalog provided it again ([bug 13](bug-13-restored-disks.md)).

## The form

| Option | Verdict |
|---|---|
| Delete the entry | Repair copies it back from any replica that missed the deletion. |
| A lease with an early expiry | Holders and readers prefer the latest expiry, so it loses. |
| A signed tombstone for each id | A signature and a verification for each copy, as in a first announce, and a second kind of item in reconciliation, copies, handoff and conversion. |
| A tombstone that hides all lower serials under its key | It covers a provider's earlier claims without a further request. But it needs its own entry, which reveals the multihash in v1, and it hides a later announce if a wiped provider's clock gives it a lower serial. |
| **A lease that overrides all others** | Chosen. One signature covers up to 128 ranges, holders write no entry, and everything that moves records moves it. |

The options were compared by reasoning; only the last was built.

Reconciliation compares expiries, and needed no change: a withdrawal expires 1 ms after a lease that is signed at the same time, or at the retained expiry of a lowered lifetime.

## What the simple form missed

Each of these has a test in `test/sim/announce/signed_withdrawal_test.go` or `internal/lookup/collector_test.go`.

- **One id can have several claims:** from before a withdrawal at expiry, from a lost catalog, or in place of one that a full key refused. Holders name the live claims beside a withdrawn one, and the provider verifies and withdraws them. A pending withdrawal saves the provider's next serial, so that a later announce that overtakes it is left alone. While it is pending, that announce may not renew a stored claim either.
- **A reader keeps one claim for each provider.** If that is withdrawn, a later claim under the same lease may have lost to it, and `NOT_FOUND` would be wrong. The reader keeps its pages and reads them again.
- **The entry can arrive after the withdrawal,** so holders store one without an entry. In v2 the provider also sends missing entries, so that repair carries the withdrawal ahead of a late conversion.
- **A restored catalog would get `STORED` for a hidden claim.** Replies to its writes carry the withdrawal, and it adopts that.
- **Its leases outlast the withdrawal** at a replica that missed it, and the comparison of expiries then pushes instead of pulling. The reply to that push carries the withdrawal back. The provider also signs a new one.
- **v1 keeps its copies after its writes stop,** and old readers stream them. The first version relied on the bridges' withdrawals there. Now the provider saves the last serial that v1 holds, and withdraws only those ids there.
- **Withdrawn entries do not count against a key's quota,** so a key can have any number. After 256 of them a first page comes from the key's cached ranking.

## Measurements

A provider withdrew a random half of a million ids from 3 servers in both keyspaces. All processes shared 3 cores of a machine with other load, and each figure is from one run.

| | Before the index of lease rows (bug 299) | With it |
|---|---|---|
| `unprovide` returns | 50 s | 42 s |
| No withdrawal is pending | 16 s later | 15 s later |
| Bytes that the provider sends; the announce took 670 MB | 4.3 MB | 4.0 MB |
| Lookups a second of the other half, before and after | 1,994 and 23 | 1,289 and 1,077 |
| Server CPU time for an absent id, before and after | 0.38 ms and not measured | 0.47 and 0.87 ms |

The servers used 75 s of CPU time during the second withdrawal, which is not profiled. Each call of 16,384 random ids is sent as it arrives, so their leases interleave over the whole catalog. Waiting for the last call would avoid that, and delay the first.

## Limits

- Holders forget a withdrawal after `record_lifetime`, and a backup that is restored later provides the id again. Keeping withdrawals for good would make every store grow without bound. The provider could instead renew the gaps in its serials under its own id, but gaps also hold the live serials of other runs.
- If a restored provider's lease reaches holders, and it stops for good before it has sent a new withdrawal, the record returns between the two expiries.
- An id that is provided again on a restored catalog, and is `UNCONFIRMED` because no holder answered, is dropped if the provider restarts before one does. Which ids were requested is kept only in memory.
- A streamed provider cannot be taken back, and a page has room for 16 withdrawals.
