# Leases under random withdrawals

Problem: a lease listed up to 32 serial ranges, and every server got every lease. Each withdrawal splits a range, so 1% of a million ids made over 300 leases for each of 2,000 (server, keyspace) pairs, and the cost followed the catalog's size, not the server's share.

`BenchmarkLeaseDesigns` in commit 83415a7 encodes six designs for the same catalog. Varint ranges (up to 940b74d), packed ranges (f8d6c59) and the last row ran in the product. The bitmap rows are sizes of a real lease plus the bitmap and path; no server ever parsed them. A server is charged only for leases that cover an id of its region, which favours the first four.

Lease bytes of one renewal per id, in both keyspaces, at 1% / 10% / 50% withdrawn, and the lease bytes of one record in a lookup reply at 1%:

| Design | 1 million ids, 1,000 servers | 20 million ids, 60,000 servers | Reply |
|---|---|---|---|
| 32 varint ranges | 130 / 1,218 / 5,293 | 5,942 / 10,610 / 11,327 | 204 |
| a bitmap for each 2,048 serials | 385 / 424 / 762 | 14,538 / 15,229 / 18,098 | 390 |
| those bitmaps under one signed Merkle root | 253 / 278 / 500 | 9,543 / 9,996 / 11,879 | 678 to 838 |
| 128 packed ranges | 48 / 392 / 1,710 | 2,838 / 11,000 / 12,168 | 302 |
| only a region's ranges, 32 varint | 101 / 300 / 377 | 422 / 410 / 416 | 207 to 243 |
| **only a region's ranges, 128 packed** | **41 / 128 / 145** | **240 / 217 / 194** | 337 to 367 |

Sending the records themselves costs about 4,800 B an id.

I expected bitmaps to win at 50%. They lose because a server pays for every serial of a block to learn about the few that it holds. What matters is that a lease must exclude every withdrawn serial but need only include those of its region; all others are free. By itself that gains 1.3 to 14 times at 1,000 servers and 14 to 27 times at 60,000. Packing by itself gains 2.7 times at 1%.

The price is about 130 B more in a reply for a record of a fragmented catalog than with 32 ranges. I took 128 because 32 would, by my estimate, miss the target of 214 B an id once 1% of additions (about 50 B) and a second cycle of withdrawals are counted, and makes servers verify and store four times the leases.

Not built:

- **A lease scoped by key prefix.** An old reader cannot compute a v2 position, so it could not verify such a lease from a bridge.
- **Merkle batches of claims.** A proof for a batch of 1,024 is five times a signature, in every copy and reply. Batch verification on the servers removed the reason to want them.
- **Sending only changed Merkle blocks.** It helps a fragmented catalog that does not change, but at 1% every block changes.

## Withdrawal (from docs/announcing.md at `25fbb84`)

A withdrawn id is left out of later leases, so no holder can keep it beyond its last signed expiry: at most `record_lifetime` after the withdrawal. Each keyspace has its own cursor, so a record can lapse in one up to a re-announce interval before the other.

A withdrawal takes effect after every earlier provide call for its ids. If such a call is still in the announce queue, the withdrawal waits until that call starts.

Each withdrawal splits a range of serials. A page's leases have only the ranges that contain one of its ids, packed 128 to a lease. So an unbroken catalog needs one lease, and the most fragmented one costs about 5 B a copy. Withdrawing the oldest ids first leaves no gaps.

| Withdrawn at random | Lease bytes an id, 1 million ids on 1,000 servers | 20 million on 60,000 | Lease in a lookup reply |
|---|---|---|---|
| 1% | 41 | 240 | 337 to 367 B |
| 10% | 128 | 217 | 333 to 366 B |
| 50% | 145 | 194 | 307 to 368 B |

Both keyspaces are counted, and the sizes come from `BenchmarkLeaseDesigns` at commit `83415a7`; later commits do not have that benchmark. An unbroken lease with one address has about 135 B.
