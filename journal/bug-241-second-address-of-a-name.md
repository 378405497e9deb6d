# Bug 241: every timeout moved a peer to a name's unused address

State: fixed

**Found by** a model that tested host names, operator keys and I/O errors.

**How it showed.** Each coordinator's name had a second address at which it did not listen. Servers that should have renewed through relays were unready for 21 to 43 of 70 s, and a restarted coordinator for up to 40 s.

**Cause.** A call without a reply always selected the name's next address.

**Fix.** An address that has answered within 6 leases, directly or through a relay, stays while the name has it, unless another one answers a probe. The first version had no such limit. A model that tested it showed that a cut-off server then never follows a move.

**Tests.** `TestCutOffServerKeepsTheAddressOfANameThatHasAnswered` has both cases.

**Cost.** A move to another address of the same name takes one more round trip. A cut-off server follows it only after those 6 leases.
