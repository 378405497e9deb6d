# Bug 378: a failure at peak traffic halves the answers

State: open

**Found by** a model that ran 20,000 peers on 124 machines of 4 cores, once, at `6739bd8b`.

**How it shows.** Offered 20,000 lookups a second, the network answers about 10,000, and 5,700 once 5% of the machines fail. Over half of the lookups of stored content then fail. No answer was wrong, and the overload ended by itself within 20 s.

**Cause.** Not traced. In a later overload of that run, proofs of absence took a quarter of the answers.

**Test.** Only a run at that size shows it, which `make test` does not include.
