# Bug 193: overload refused lookups with a timeout just above 10 s

State: fixed

**Found by** a model that read the code of the reader pool. It was reproduced only in the simulator.

**How it showed.** Servers shed reads for 3.3 s. Of two lookups of one key with a timeout of 10.001 s, one was `UNAVAILABLE` before that ended.

**Cause.** The wait for a shared lookup, and that for added event loops of up to 1 s, were subtracted from the timeout before it was compared with 10 s.

**Fix.** Both use `Options.ShortenTimeout`, which remembers that comparison for the caller's timeout.

**Test.** `TestDelayedLookupKeepsItsLongTimeout` fails without the fix. It covers the shared lookup and the method, but not the pool's call of it.

**Cost.** None.
