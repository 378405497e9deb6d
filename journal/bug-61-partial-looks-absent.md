# Bug 61: a partial list without a match was reported as absence

State: fixed

**Found by** two models, which tested the clients and the readers.

**How it showed.** In a split, `/routing/v1/peers`, `FindPeer` and a filtered lookup answered that a `STORED` record does not exist.

**Cause.** They took any `FOUND` for a complete list.

**Fix.** A partial list that leaves nothing to return is 503, or `ErrUnavailable`.

**Tests.** `TestPartialListWithoutAMatchIsUnavailable`, `TestPartialListWithoutThePeerIsUnavailable`. The tester's `peer_missing_in_split.py` and `partial_result_looks_absent.py` pass, with and without the trigger.

**Cost.** A filter that matches none of a key's first 1,000 providers gets 503 instead of an empty list.
