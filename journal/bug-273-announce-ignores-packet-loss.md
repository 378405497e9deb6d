# Bug 273: a bulk announce flooded an uplink with a short queue

State: fixed

**Found by** a model that tested network paths.

**How it showed.** At 10 Mbit/s with a queue of 20 or 51 ms, 78% to 89% of 20,000 ids were `UNCONFIRMED`. The link dropped over 3 packets for each one that it sent.

**Cause.** The window shrank only for delay, and a short queue adds little.

**Fix.** The transport counts the bytes of a provider's large `Store` requests that it sends again. If they exceed a fifth of a window's bytes, or of 64 kB if that is more, the window halves and then grows slowly.

**Tests.** Without the fix, the link of `TestBulkAnnounceSlowsDownForTheLossesOfAShortQueue` drops 89% of the bytes, and with it 10%. `TestRandomLossIsNotTakenForAShortQueue` has the same rate either way. The lab's simulated transport does not count such bytes. The tester's script, one run each with a round trip of 40 ms, stored every id:

| Mbit/s | Queue, ms | Ids | Seconds | Packets dropped per packet sent |
|---|---|---|---|---|
| 10 | 800, the control | 20,000 | 44, as before | 0 |
| 10 | 51 | 20,000 | 48 | 0.08 |
| 10 | 20 | 20,000 | 63 | 0.22 |
| 20 | 5 | 20,000 | 68 | 0.39 |
| 2 | 40 | 4,000 | 51 | 0.62 |

**Cost.** Random loss near 20% or above lowers the window to its minimum, 8 kB a round trip. The threshold and that minimum still let a provider cause more loss than TCP would.
