# Bug 380: bulk announces of many small providers are slow

State: open

**Found by** a model that ran 20,000 peers on 124 machines of 4 cores, once, at `6739bd8b`.

**How it shows.** 12 million ids of 2,000 providers, offered in 75 s, take over 300 s. The median call lasts 201 s, with a timeout of 60 s.

**Cause.** Requests are small: 14.9 million `Store` calls of about 29 copies, and as many `Intent` and `Reserve` calls each. That costs over 100 µs a copy, where the benchmark has 15.

**Test.** Only a run at that size shows it, which `make test` does not include.
