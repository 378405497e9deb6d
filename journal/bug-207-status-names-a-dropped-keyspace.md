# Bug 207: the status required v2 while providers confirmed in v1 alone

State: fixed

**Found by** a model that ran the history tester's `load.py` for bug 149 (2 runs).

**How it showed.** v1 writes were resumed in serve-both. For 12 s an old provider got `STORED` with no holder in v2, while `installed_policy` required only v2. Readers asked both keyspaces, so no lookup missed.

**Cause.** One policy added v1 and dropped v2. Since the fix of bug 5, the status withholds such a policy until it is enforced.

**Fix.** A policy that adds a required keyspace drops none, unless v2 has too few servers to confirm a write. Its successor drops it.

**Test.** `TestKeyspaceStaysRequiredWhileTheStatusNamesIt` fails without the fix.

**Cost.** v2 stays required for up to 1.05 (L + G) longer.
