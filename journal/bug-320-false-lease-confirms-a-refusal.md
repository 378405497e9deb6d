# Bug 320: a false lease confirms a refusal after a step back

State: open

**Found by** seed 4331190 at `2a33e5a7`, as `wrong_refusal`.

**How it shows.** An old reader was cut off in new-only, with 15 servers of which 3 falsely claimed a lease. The network stepped back, and two of its lookups still ended with `VERSION_REFUSED` instead of `UNAVAILABLE`. No record was reported missing.

**Cause.** `isRefusalConfirmed` accepts 3 leased servers that have no newer policy, or a single one after the idle timeout. The fault model lets servers claim a lease falsely. `9970e67` has the same rule.

**A fix, tried but not applied.** Requiring F+1 such servers makes the test below pass, and the other simulated tests of refusals still do. It changes when a reader may answer: one that reaches fewer servers in new-only gets `UNAVAILABLE` instead of its refusal. It has run neither on real processes nor with random seeds.

**Test.** `TestFalseLeaseCausesNoRefusalAfterAStepBack`, with one faulty server, is expected to fail.
