# Bug 147: a Renew or Grant with an unknown flag crashed its receiver

State: fixed

**Found by** a model that fuzzed the request and reply handlers.

**How it showed.** `wire.Decode` dereferenced a nil pointer for a `Grant` of 28 bytes, and likewise for a `Renew`. Servers and coordinators decode a request before they check its caller, so by the code anyone could stop one with a single call. Release `e1c6e05` has the same code.

**Cause.** `Codec.Flags` failed on an unknown bit, but still set the known flags. Both messages then coded their companion, which only a decoder without an error allocates.

**Fix.** A decoder that has failed clears every flag, in all formats.

**Tests.** `TestUnknownFlagsAtAnyOffsetCauseNoPanic`, for every message type. With the panic removed, `FuzzRequestHandlers` and `FuzzReplyHandlers` ran 5 minutes each, with 644,098 and 574,734 inputs, and found no other panic, unanswered request or allocation above 256 MiB.

**Cost.** None.
