# Bug 22: a stolen server key opens recorded datagrams

State: not reached

**Found by** a model's review of the journal and the documents.

**How it showed.** A process with only a server's key reads the requests that a client once sent to it. Its holder can also pose to that server as any recorded peer.

**Cause.** The datagram handshake has no ephemeral key of the server.

**What was done.** Only the test. A fix needs a new packet format, in which the server replies with its own ephemeral key before any payload, and a revision that disables the old format.

**Tests.** `TestStolenServerKeyOpensNoRecordedRequest` is expected to fail.
