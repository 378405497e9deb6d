# Bug 293: refused provide calls left no trace

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** Kubo called a client that was created without `--identity`. Kubo discarded the 403, and the client had no log line, metric or warning.

**Fix.** Every failed provide call is counted, and logged at most once a minute. It is a warning in the status until a call succeeds, or for 24 h. For another identity it names both ids. Other callers can cause that warning, so it quotes nothing but a parsed peer id, and leaves the peer ready.

**Tests.** `TestStatusExplainsARefusedProvideCallUntilOneIsAccepted`, `TestStatusExplainsTheCallsOfAMisconfiguredKubo`.
