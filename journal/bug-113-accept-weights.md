# Bug 113: the weights of Accept were ignored

State: fixed

**Found by** a model that tried other projects' public bug reports.

**How it showed.** `application/json,application/x-ndjson;q=0.1` got NDJSON.

**Cause.** Any positive weight selected NDJSON.

**Fix.** It needs at least the weight of JSON, whose most specific range counts.

**Tests.** `TestAcceptWeightsSelectTheFormat`.

**Cost.** None.
