# Bug 320: a false lease confirmed a refusal after a step back

State: fixed

**Found by** seed 4331190 at `2a33e5a7`, as `wrong_refusal`.

**How it showed.** An old reader was cut off in new-only, with 15 servers of which 3 falsely claimed a lease. The network stepped back, and two of its lookups still ended with `VERSION_REFUSED` instead of `UNAVAILABLE`. No record was reported missing.

**Cause.** `isRefusalConfirmed` accepted 3 leased servers that had no newer policy, or a single one after the idle timeout. The fault model lets servers claim a lease falsely.

**Fix.** A refusal needs F+1 such servers, or all replicas of a network that has fewer.

**Tests.** `TestFalseLeaseCausesNoRefusalAfterAStepBack` fails without the fix. Seeds 4331190 to 4331220 have no violation with it; 6 of them have a false lease, and 3 a refusal.

**Cost.** An old reader in new-only that reaches fewer than F+1 leased servers gets `UNAVAILABLE` instead of its refusal.
