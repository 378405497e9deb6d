# Bug 154: an id whose key was full got no renewal that sends only leases

State: fixed

**Found by** a model's reading of the provider's code, as a lead. A model that tested renewal showed the case of an outage on real processes.

**How it showed.** An id that was stored under an earlier serial kept its old address during a long announce, and got no final lease when it was withdrawn. Its failed renewals also waited for that announce. It lapsed during an outage of the coordinators and most servers, whose survivors take only leases.

**Cause.** The provider learned the earlier serial only from the refusal of a `Store`, and forgot it at once.

**Fix.** It saves up to 1,024 such serials with its state until their leases expire, and each write that sends only leases, or stays unconfirmed, extends them too. Further ids wait for the end of the announce or the outage, as the status shows.

**Tests.** `TestFullKeyGetsANewAddressDuringALongTransfer`, `TestFullKeyIsRenewedOnTheSurvivorsOfAnOutage`, both with and without a restart, and `TestWithdrawnRecordOfAFullKeyGetsItsFinalLease` fail without the fix.

**Cost.** While it has such a serial, the catalog does not open in an earlier release.
