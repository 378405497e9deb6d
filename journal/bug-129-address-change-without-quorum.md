# Bug 129: an address change could leave no quorum

State: fixed

**Found by** a tester (a model) of the operator's tools.

**How it showed.** With one of 3 coordinators down, a mistyped new address for another was accepted. The leader was lost, and with it the means to correct the address.

**Cause.** The check for a surviving quorum compared only keys.

**Fix.** The running coordinators that keep both key and address must be a quorum. A later tester (a model) passed that check with two changes in a row, since the first moved coordinator's last reply, from its former address, still counted. One now counts only once it has answered at its listed address (`TestSecondAddressChangeDoesNotCountTheFirstMovedCoordinator`).

Networks of 1 or 2 coordinators have no quorum without the moved one, and must be able to move, so the check skips them. There a wrong address can be corrected instead:

- A coordinator's own API calls it within the process, so it accepts the correction at any listed address.
- Of 2 coordinators, each keeps using the address at which the other last answered, until it answers at the listed one.

What that leaves: of 2 coordinators, the other one restarts before the correction, and forgets that address. It cannot take the address from its disk, because a restored disk may predate the answer at the new one. It would then form a quorum with the former machine, which is bug 36. [`network rebuild`](rebuild.md) now corrects the address in that case.

**Tests.** `TestAddressChangeNeedsAQuorumOfTheOthers`, `TestMistypedAddressOfOneOfTwoCoordinatorsCanBeCorrected` and `TestOneOfTwoCoordinatorsCanReturnFromAnUnlistedAddress` fail without the fix. `TestOnlyCoordinatorCorrectsItsAddressAndFoundsOneHistory` runs a real process. `TestMistypedAddressCanBeCorrectedAfterBothCoordinatorsRestart` uses the rebuild. The tester's script `address_change_destroys_quorum.py` passes.

**Cost.** None.
