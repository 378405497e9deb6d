# Bug 156: a short stream made an old provider convert its whole catalog at once

State: fixed

**Found by** a model's reading of the provider's code, as a lead. A test confirmed it; it was not run on separate processes.

**How it showed.** During the paced conversion of 4,000 ids, a stream of one id had bridges convert all of them within 10 s.

**Cause.** Every addition of a stream updated the index of each keyspace, which only a sweep needs.

**Fix.** A stream starts the conversions only once it has over 16,384 ids, and so will be swept. A sweep needs the order of the whole catalog, so that stream, `Peer.Renew` and an address change still convert the rest without pacing. Like their records, that is bounded by the window and `max_announce_rate`.

**Tests.** `TestShortStreamDoesNotEndThePacingOfConversions` fails without the fix.

**Cost.** None.
