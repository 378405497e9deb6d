# Bug 234: a filtered stream ended with a provider's former addresses, unmarked

State: fixed

**Found by** a model that tested the clients and connectors, by reading. A unit test reproduced it; no real process did.

**Cause.** A stream repeats a provider when a replica has newer addresses. If those failed the filter, no line corrected the first.

**Fix.** Such a stream ends with `Wayfern-Partial`.

**Test.** `TestStreamWhoseNewerAddressesFailTheFilterIsPartial`.

**Cost.** None.
