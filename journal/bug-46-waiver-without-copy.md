# Bug 46: a waiver hid records that listed servers held

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** After `waive`, joining servers answered `NOT_FOUND` for `STORED` records that 5 listed servers held.

**Cause.** A grant's waiver became coverage at once.

**Fix.** A waiver now lifts only the need for F+1 sources. The server walks the waived views, and withholds that coverage until it has pulled from their listed replicas ([verification](verification.md)).

**Tests.** `TestWaiverKeepsTheRecordsOfListedServers`. The tester's `waive_hides_surviving_records.py` passes.

**Cost.** `NOT_FOUND` returns after the copy, and after one call to a coordinator for each waived view. Not measured.
