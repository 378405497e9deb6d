# Bug 404: a running provider's records lapse while renewals fail

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** Renewals fail until the last confirmed expiry: under a lasting overload, or while the coordinators and 10 replicas are down for over G ([bug 148](bug-148-writes-refused-in-an-outage.md)). The records then end although their provider runs. Without a majority of replicas with accepted disks, a renewed record also ends after 3.5 to 5 days. No record ends before its confirmed expiry. Seed 4400306 once showed the overload, and passes since `6a2d12e8`, which was not traced.

**Cause.** Servers cannot extend a provider's signed lease, and a minority must not accept renewals without limit ([bug 2](bug-2-hold-ends-at-write-grace.md)). A deadline needs a majority (`replication/refresh`).

**Test.** `TestRecordOutlastsALongOutageOfCoordinatorsAndTenReplicas` is expected to fail. The overload and the deadline have none.
