# Verifying claims on holders

A holder spent 70 µs on each claim's signature, and the goal for a whole written copy was 10-15 µs. The initial design allows a holder to trust its writer, since readers verify.

| Option | Verdict |
|---|---|
| Verify nothing, and settle conflicts when they occur | Not built. A forged entry has the id of the true one, so every digest would have to include signatures, and forgeries would spread by repair. |
| Trust only the provider's own writes | Not built. A provider could then store invalid claims that other holders refuse, and a copy that skips an entry gives no coverage. It would block catch-up. |
| **Verify each request as one batch** | Chosen. Nothing stored is forged, and repair and bridges gain too. |

Signatures of one provider share a key, so its terms merge. What remains per signature is decompressing a point (5 µs) and adding it with a random weight. Times are µs per signature, from single runs on a loaded machine:

| Sum | 16 | 32 | 95 | 400 | 1,024 |
|---|---|---|---|---|---|
| The library's multiplication, 64-bit weights | 21 | | 15 | | |
| Buckets, first digit size | | | 11 | 12 | 11 |
| Buckets, digits one bit longer | | 14 | | 8.6 | 7.7 |

With 200 signers in 400 signatures it is 22 µs. Weights were then cut from 64 to 40 bits, which removes three eighths of the additions; the load hid the gain in a single run. The weights are secret, so a forger needs about 10^12 requests for one success, and readers would still discard it.

A batch cannot use the standard library's equation. A signer can add a point of small order to its own signature, which then passes or fails depending on the weights. One holder would store what the next refuses, and repair would never end. All checks of records therefore multiply by the cofactor, for single signatures too.

A whole copy now takes 17-20 µs on an idle machine, about half of it for the signature. Trusting the provider is what could reach 10 µs.

Holders used to look up each record from a member, to skip the check of those they had. The lookup now costs as much as the check, and is gone.

## 128-bit weights and one rule

The 40 bits had no measured gain, and certificates from other coordinators pass through the same batch, so the weights now have the usual 128. That does have a cost. These are µs per signature in three alternating runs on one core of a loaded machine:

| Signatures; signers | 40 bits | 128 bits |
|---|---|---|
| 1; 1 | 56, 44, 60 | 58, 62, 57 |
| 16; 1 | 10.8, 9.9, 13.1 | 14.8, 16.5, 15.8 |
| 400; 1 | 5.9, 7.6, 6.4 | 9.0, 10.6, 9.5 |
| 400; 200 | 15.2, 11.8, 12.4 | 16.9, 18.1, 18.1 |

So a bulk copy costs about 3 µs more. Buckets now win from 64 to 96 points instead of 32.

Records used the cofactored equation, while certificates, commands and transport proofs used the standard library's, and coordinators checked in a batch the endorsements that peers then checked singly. A single check now evaluates the cofactored equation itself; decoding R replaces the library's encoding of its result. Keys of small order, for which anyone can sign any message, are rejected.
