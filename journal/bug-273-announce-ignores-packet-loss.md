# Bug 273: a bulk announce flooded an uplink with a short queue

State: fixed

**Found by** a model that tested network paths.

**How it showed.** At 10 Mbit/s with a queue of 20 or 51 ms, 78% to 89% of 20,000 ids were `UNCONFIRMED`. The link dropped over 3 packets for each one that it sent.

**Cause.** The window shrank only for delay, and a short queue adds little.

**Fix.** The transport counts the bytes of a provider's large `Store` requests that it sends again. If they exceed 45% of a window's bytes, or of 64 kB if that is more, the window halves and then grows slowly.

**Tests.** Without the fix, the link of `TestBulkAnnounceSlowsDownForTheLossesOfAShortQueue` drops 89% of the bytes. `TestRandomLossIsNotTakenForAShortQueue` has the same rate either way. The lab's simulated transport does not count such bytes. The tester's script, one run each with a round trip of 40 ms, stored every id:

| Mbit/s | Queue, ms | Ids | Seconds | Packets dropped per packet sent |
|---|---|---|---|---|
| 10 | 51 | 20,000 | 49 | 0.16 |
| 10 | 20 | 20,000 | 60 | 0.34 |
| 20 | 5 | 20,000 | 62 | 0.63 |
| 2 | 40 | 4,000 | 54 | 0.65 |

The first threshold was a fifth, which dropped 0.08 to 0.62 packets. A model that tested it found announces 10 times slower at a random loss of 15%, and `UNCONFIRMED` at 20%.

**Cost.** In one run of that model's script, 3,000 ids took as long as before at a random loss of 15%, and up to a quarter longer at 20%. With a threshold of half, another run took twice as long at 20%, so runs vary widely. A provider still causes more loss on a short queue than TCP would.
