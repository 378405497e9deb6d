# Bug 411: reads in the first packet can be delayed, opened later and linked

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** An attacker on the path can hold back a lookup's 20 reads for up to 2 h, and learn the prefix from the sizes of the replies. A dump of a server's memory opens its recorded reads of the last 2 h. Colluding servers can link the reads that a client starts within 1 s.

**Cause.** A [prekey](prekeys.md) lasts up to 2 h (`transport/server_prekey.go`), and a client uses one ephemeral key for several servers. Both save a round trip or CPU time.

**Test.** `TestDelayedPrekeyRequestDoesNotRun` is expected to fail. The memory dump and the linking have none.
