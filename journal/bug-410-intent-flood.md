# Bug 410: a flood of intents disables key filters

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** 4 million intents disable a server's key filter for up to 5 days. A hold then makes all absent content there `UNAVAILABLE`. No announce fails.

**Cause.** Small intents are anonymous, so forged source addresses escape the subnet rate (`replication/writepath/intent.go`). A filter that omits an entry can prove nothing.

**Test.** `TestFloodOfAnonymousIntentsCostsNoProofOfAbsence` is expected to fail. It lowers the limit to 8 entries.
