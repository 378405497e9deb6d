# Bug 1: a provider beyond a split wrote multihashes in new-only

State: fixed

**Found by** a model's review of the journal and documents.

**How it showed.** A provider that was cut off with some servers kept writing v1 after the status said new-only. A sent request was also retransmitted.

**Cause.** A walk that met no lease counted as a policy check, for ever. The status waited only for checks by leased servers.

**Fix.** A check now needs a leased server, or 3 that acknowledge an empty `Store`, which they do for G after their lease. Three is the fewest that confirm any write, so no announce that could be `STORED` fails. The leader knows when fewer than 3 such servers lack a policy, which is then *enforced*: at once if it made every grant of the last 1.05 (L + G) and saw the policy in the renewals, or else after that time. The wait for new-only starts there, and covers a check (W) and a request, whose timeout is cut to end 2 L after W. Renewals send leases without a check.

The wait can last an hour, so the step now stops v1 writes first and refuses old readers last. Both parts need an open gate and no hold.

**Tests.** `TestProviderBeyondASplitHidesIDsOnceTheStatusSaysNewOnly`, `TestOldReadersAreServedUntilProvidersHaveStoppedWritingV1`, `TestProviderThatStartsWithoutCoordinatorsStoresForTheWriteGrace`, `TestRenewalOutlastsTheWriteGraceWithoutCoordinators`, and the phase model. The checker no longer excuses a multihash after a status has said new-only. The tester's `known_bugs.py 1` passes, with and without the trigger.

**Cost.** In `TestMigrationRollingUpgrade` the step took 21.1 s from its gate, against 10.1 to 10.8 s in [the earlier design](v1-writes.md). With 3 silent servers or a new leader it takes up to 1.05 (L + G) more, so 63 minutes in production. After G without coordinators, new records are no longer sent to v1; they were `UNCONFIRMED` but served.

**Replaced tests.** The governor's tests allowed 15 s for every step. For new-only they allow 15 s + W + 2 L = 24 s, since the old bound ends before a request does. Three privacy tests started their write at the first policy that refused old readers; they now start it at the last that requires v1. The checker's `v1_stopped_early` accepted a stop only in new-only; it now also accepts one in prefer-new that the gate of new-only justifies.

A model that had not written the change reviewed these replacements and those of bugs 14, 62 and 72. It found two that were laxer than needed, which are corrected.

**Mixed releases.** The guarantee needs this release on the coordinators and the new providers.

**Not traced.** The leak of seed 19, whose sender was a server. The seed's course has changed since. Repair still copies v1 records that were written before the stop.
