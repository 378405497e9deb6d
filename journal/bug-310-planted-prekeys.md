# Bug 310: a stolen server key opened reads that went to a planted prekey

State: fixed

**Found by** a model's review of the first packet, before any release.

**How it showed.** A faulty server named a prekey of its own making for an honest one. The reader encrypted a read to it, and the lookup succeeded through the fallback. The honest server's identity key later opened the recorded packet, as in [bug 22](bug-22-stolen-server-key.md).

**Cause.** An implicit certificate shows that only the owner can know the private key, but not that the owner has drawn it.

**Fix.** Servers [sign their prekeys](prekeys.md#how-a-reader-trusts-a-prekey), and a reader verifies one before it uses it.

**Test.** `TestNothingIsEncryptedToAPlantedPrekey` fails without the check.

**Cost.** 101 B a prekey instead of 37, and about 20 µs more for a reader's first contact.
