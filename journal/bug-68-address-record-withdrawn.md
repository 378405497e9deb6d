# Bug 68: a replacement withdrew the address record for good

State: fixed

**Found by** two models, which tested the clients and the providers.

**How it showed.** After the documented `--replace` of `ipfs pin ls`, the peer was not found until a restart.

**Cause.** The record of the peer's own id is in no list of pins, and the HTTP API and the adapter announced it only once.

**Fix.** A replacement keeps that record. After an explicit withdrawal, the next provide call or announce restores it. The adapter learns of one through `Peer.GetAddressWithdrawalCount`.

**Tests.** `TestReplacementKeepsTheAddressRecord`, `TestProvideCallRestoresAWithdrawnAddressRecord`, `TestAnnounceRestoresAWithdrawnAddressRecord`. The tester's `replace_drops_address_record.py` and `replace_removes_address_record.py` pass, with and without the trigger.

**Cost.** After `--replace`, `provide list` may have the peer's own id beside the list. The Go API has one more method.
