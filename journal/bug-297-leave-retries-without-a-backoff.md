# Bug 297: a refused leave repeated its requests without a backoff

State: fixed

**Found by** a model's review of the code.

**How it showed.** A server whose replicas refused its records sent each of them 251 to 386 requests in 30 s, until its timeout.

**Cause.** The three steps of a departure retried after two hedge delays, however long they had failed.

**Fix.** The delay is an eighth of the departure's age, from two hedge delays up to a lease. The attempts thus back off exponentially, and the waits prolong a departure by at most an eighth. A doubling delay would have allowed twice the duration.

**Test.** `TestLeaveThatEveryReplicaRefusesBacksOff` allows 20 requests in those 30 s.
