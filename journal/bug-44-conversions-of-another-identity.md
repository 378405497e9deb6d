# Bug 44: saved conversions failed under a new peer id

State: fixed

**Found by** models that tested providers, the migration and the operator's tools.

**How it showed.** An old provider's catalog was moved to a new key or network id, as the manual says. Above 65,536 ids, v2 refused all of it for good.

**Cause.** A conversion has the claim's tag, which depends on the peer id and the network.

**Fix.** The provider computes the tag itself, as it does to sign the claim. Positions depend on neither, so nothing is converted again, and catalogs that are already affected recover.

**Tests.** `TestOldProviderAnnouncesSavedConversionsUnderANewPeerID`. The testers' `stale_conversions_after_key_change.py`, also with `--new-network`, `stale_conversions_after_new_identity.py` and `adopted_catalog_never_announced.py` pass, with and without the trigger.

**Cost.** One hash for each record that an old provider sends to v2.
