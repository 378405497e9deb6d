# Bug 331: a withdrawal left the earlier claims of its id

State: fixed

**Found by** models that tested real processes.

**How it showed.** An id had an earlier claim, from a withdrawal at expiry or a lost catalog. It was provided and withdrawn before its new entry was sent. Nothing was pending, and lookups returned it for up to 48 h.

**Cause.** Holders named a provider's other claims only beside the withdrawn entry, which they did not have.

**Fix.** A withdrawal carries the first 32 bits of each id's position, and holders name the provider's live claims under those. The provider verifies them, and withdraws those that are not of a later announce; see [the design](ending-withdrawals.md). An announce that a withdrawal at expiry has overtaken may deliver such a claim later, so the search is repeated until that announce has ended.

**Tests.** `TestWithdrawalOfAnUnsentClaimHidesTheEarlierOnes` fails without the fix, for both programs in serve-both and new-only. So does `TestWithdrawalHidesAnEarlierClaimThatIsStillBeingSent`.

**Cost.** About 3 B for each copy. In the simulator, with 8 servers in both keyspaces, withdrawing 4,000 scattered ids sent 290 kB instead of 89 kB, and 4,000 consecutive ones 203 kB instead of 2 kB. Announcing them took 7.3 MB. While v1 is required and the coordinators have signed no timestamp within `write_grace`, the prefixes are withheld there, so the withdrawal hides its own claim but stays pending.

**What remains.** Servers of the previous release skip the prefixes, so some upgraded replica must hold the earlier claim. Once v1 writes have stopped, v1 gets no prefixes, and its earlier claims are found in v2. An earlier claim that was never `STORED` is missed if none of its few holders answers.
