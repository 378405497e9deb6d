# Bug 8: a running provider's records lapsed under lasting overload

State: tried and failed

**Found by** a model's review of the journal and the documents.

**How it showed.** Once, at 15db5d2: [the promise check](promise-check.md) has the collapse.

**Cause.** Not known.

**What was done.** A model that tested client histories tried to reproduce it at e1c6e05, in two overload runs of 170 s and 140 s on real processes. None of 1,224 sampled lookups missed. In one run an old provider's renewal lagged by 64 s against a lifetime of 45 s. The same symptom showed without overload, by another cause, as bug 123.

In the simulator, a new-only network, where v1 cannot hide a lapse in v2, refused three quarters of its lookups for three record lifetimes. With old and with new providers, about 9,000 lookups were `FOUND`, and none `NOT_FOUND`.

[Bug 150](bug-150-renewals-stall.md) had two causes that fit the lag of 64 s: a busy region, and a conversion that fails, each stalled all renewals. Both are fixed. Nothing shows that they caused the collapse, in which most announces failed for longer than the lifetime.

**Tests.** `TestRecordsOutlastALongOverload` is that run, and passes.
