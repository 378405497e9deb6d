# Bug 31: one Kubo reprovide made every store impossible to copy

State: fixed

**Found by** testers (models) of the clients and of the providers.

**How it showed.** After a reprovide of 11,500 blocks, every joining server stayed unready with no records, and churn then lost other providers' confirmed records. With 26,000 keys one server wrote 5.6 GB.

**Cause.** A call that repeated ids signed one lease over just their serials, so the leases of a reprovide interleaved. A store copied each lease into every row that had one of its serials. A page of a catch-up then exceeded the limit of 32 MiB of leases for one write, at every retry.

**Fix.** Both sides changed. Earlier providers keep sending scattered leases, so the store must cope by itself.

- The store keeps each lease once (record format 2). A row names a lease with serials outside its span by digest, and a counter deletes the lease with its last row. The limit for one write is gone, since a request's size now bounds its growth. The first expiry pass after a start repacks the rows that format 1 has bloated.
- The provider gives repeated ids the lease of their span: up to 128 consecutive serial ranges of the catalog, cut at multiples of 2^20, signed once and shared by all calls for 1/48 of the re-announce interval. Spans do not interleave, and leave out withdrawn serials. A tester then found two costs. A retry under a span resent 29 times the bytes, because its digests covered other ids (`TestRetryOfAFailedPageResendsNoRecord`). One repeated id made servers repair its whole span, 4 MB for 15,000 ids (`TestOneRepeatedIDExtendsNoOther`). So a retry gets leases for exactly its ids, and a call of up to 8 ranges one lease for each, at the rate of new ids. `retry_resends_held_records.py` then sent 173 kB instead of 5,083, and `reprovide_repairs_catalog.py` showed no traffic above idle.

My first store put at most 4 leases in a row. A tester (a model) showed that this charges 32 B for each serial where up to 64 KiB of leases had shared one row, so an upgrade filled a quota of 300 kB that had room. Such leases now stay in one row. I rejected one row for each range, which would cost a fragmented catalog about 50 B a range instead of 3, and rows without a size limit, which every call would rewrite whole.

**Tests.** `TestScatteredLeasesAreStoredOnceAndFitTheQuota`, `TestScatteredLeasesCanBeCopied`, `TestFewScatteredLeasesCostLittleMoreThanTheirBytes` and `TestRepeatedCallsShareLeasesThatDoNotInterleave` fail without their fixes; `TestExpireRepacksTheRowsOfFormat1` covers the migration. With only the store's fix, `kubo_reprovide_fills_lease_quota.py`, `repeated_provide_interleaves_leases.py` and `repeated_provide_stalls_catch_up.py` pass, as do their controls. In every run of `reprovide_blocks_catch_up.py` all joiners were ready after 4 s with every record. Its last check, 50 lookups of 300 ms by an idle client whose three known servers were all killed, still failed in 1 of 2 runs, and in 2 of 5 controls (0 of 3 at e1c6e05). Where I printed them, the first 8 lookups were `UNAVAILABLE` with "no server answered", and all later ones `FOUND`. I did not trace why that client needs 2 s to reach the new servers. With both fixes, all four scripts passed in one run each.

**Cost.** Repeating an id under a scattered lease writes 150 to 190 B of rows. A shared lease takes one more read on a cache miss. Earlier releases refuse a record store that this one has opened, so a rollback to their binaries needs an empty store. A repeated id can get an expiry that is up to 27 minutes older, its holders also extend the other ids of the span, which repair evens out, a second attempt of such a call resends its records, and a call on a fragmented catalog carries a lease for each span that it touches.
