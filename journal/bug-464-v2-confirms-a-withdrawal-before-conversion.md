# Bug 464: v2 confirms a withdrawal, and then converts the live record from v1

State: open

**Found by** a tester, which is a model, on real processes at `d1134e33`.

**How it shows.** In serve-both, 5,000 ids are `STORED` in v1 only, and one upgraded server joins. The provider withdraws them while its links to v1 are cut for 3 s, so that server alone confirms v2, without any entry. The provider is killed, and that server leaves. All servers upgrade, the network steps to new-only, and holders convert the live records. The provider returns, withdraws in v1, and reports nothing pending. 85 s later, replicas of v2 still serve 19 of 50 ids, and 22 of 300 streams name the provider. Complete lookups are `NOT_FOUND`. Streams had it in 3 of 4 runs, and in none if v2 could not confirm early. The copies were gone after about 130 s, probably by a refresh, which takes hours with the defaults.

**Cause,** by reading: `needsWithdrawal` takes a keyspace's confirmation as final, although holders convert from one that has not confirmed. Before [bug 459](bug-459-stalled-keyspace-delays-withdrawals.md), v2 could be ahead by one page, and now by the whole table. Like [bug 385](bug-385-withdrawal-without-entry-is-not-copied.md), it needs a withdrawal that no holder copies.

**Not tried.** Clear the confirmation of v2 if v1 confirms in a later run, or under a later policy.

**Test.** None yet.
