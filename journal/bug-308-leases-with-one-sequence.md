# Bug 308: two leases with one sequence number blocked every copy

State: fixed

**Found by** a store test whose leases happened to share a sequence number.

**How it showed.** A provider signs two leases with one sequence number for different serials, and holders store both. A joiner then never caught up with the range.

**Cause.** A batch had each lease once, by provider and sequence. The entries of the second lease arrived without one, which fails a session, and every source sent the same.

**Fix.** Leases count as equal only if their signatures, expiries and serials are too.

**Tests.** `TestLeasesWithOneSequenceNumberBlockNoCopy` fails without the fix.

**Cost.** None.
