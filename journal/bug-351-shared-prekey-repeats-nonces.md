# Bug 351: a copied prekey made a client repeat a key and nonce

State: fixed

**Found by** a model that compared the code with the Noise specification.

**How it showed.** With servers that were built to publish the same prekey, 74 of 84 pairs of an unchanged client's requests had the same AES-GCM key stream.

**Cause.** A client uses one ephemeral key for up to 64 servers, and assumed that the server's id in Noise's prologue separates their keys. The prologue enters only the handshake hash. A prekey's signature proves no possession of the private key, so any server can sign another's.

**Fix.** An ephemeral key remembers the session keys that it has produced, which depend only on the X25519 result. If one repeats, nothing is sent under it, not even the Noise tag, and the calls wait for a handshake with a fresh ephemeral key. No format changes, and the fix protects an updated client among servers of any release.

| Other option | Why not |
|---|---|
| Compare public keys | Several give the same result: X25519 ignores the top bit, and clears points of low order. |
| Derive the keys from the handshake hash too | It needs a new packet format, and the Noise tag would still repeat its key and nonce. |
| One ephemeral key for each server | It adds a key generation to each of a lookup's contacts. |

The fallback handshake shares the ephemeral key too. Its keys include an agreement with the server's identity key, and the client uses them only after an acceptance that proves their possession.

**Tests.** `TestEquivalentPrekeysNeverShareAnEphemeralKey` has an equal key, one with the top bit set, and one plus the point of order two, each in both orders. All six fail without the fix.

**Cost.** Up to 63 comparisons of 32 bytes for each contact. A server whose prekey is copied costs its callers one more round trip if the copier is called first.
