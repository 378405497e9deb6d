# Bug 459: a keyspace without bridges delayed the withdrawals in v1

State: fixed

**Found by** a tester, a model, on real processes, in the fix of [bug 455](bug-455-withdrawal-skips-lost-claims-in-v2.md).

**How it showed.** In serve-both, all 3 upgraded servers were rolled back with `prepare-downgrade`. An old provider that started afterwards withdrew 200,000 ids. Readers got a complete `FOUND` for 89 s and 90 s in two runs, and for 0 s before that fix. Later calls of 300 ids waited 9 to 14 s.

**Cause.** A page of 32,768 withdrawals went to all keyspaces, and the next began only when all had ended. Each waited 15 s for bridges that no longer existed. The keyspaces also shared the delay of retries, which grows by 1 ms for each failed id. The coupling was older than that fix, which only made it show without a fault.

**Fix.** Each keyspace has its own `withdrawalQueue`, with its own pages and retries. A page merges its confirmations into the saved rows in one edit, and ends those that no keyspace awaits. A queue drops a withdrawal that its keyspace does not need. If a page of another keyspace later finds that it does, as after a new policy, it restarts that queue. The stored format is unchanged.

Not tried: skipping a keyspace for the rest of a pass after a failed conversion. The first page would still wait, as would every page behind a keyspace that is only slow.

**Tests.** `TestStalledKeyspaceDoesNotDelayWithdrawalsInAnother` stalls the bridges, v1 or v2. The first two cases fail without the fix. In one run of the tester's script, the last complete `FOUND` came 0 s after the call for 200,000 ids, and 0 s and 1 s after those for 300. All stayed pending for v2.

**Cost**, by reading: while two keyspaces need a withdrawal, its page takes two commits instead of one, and two pages may be in memory. Each page reads its rows a second time.
