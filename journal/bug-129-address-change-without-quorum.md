# Bug 129: an address change could leave no quorum

State: partly fixed

**Found by** a tester (a model) of the operator's tools.

**How it showed.** With one of 3 coordinators down, a mistyped new address for another was accepted. The leader was lost, and with it the means to correct the address.

**Cause.** The check for a surviving quorum compared only keys.

**Fix.** The running coordinators that keep both key and address must be a quorum. A later tester (a model) passed that check with two changes in a row, since the first moved coordinator's last reply, from its former address, still counted. One now counts only once it has answered at its listed address (`TestSecondAddressChangeDoesNotCountTheFirstMovedCoordinator`).

Networks of 1 or 2 coordinators have no quorum without the moved one, and must be able to move, so the check skips them. There a wrong address holds until a coordinator answers at it. Accepting only an address that already answers would need the process at both addresses at once.

**Tests.** `TestAddressChangeNeedsAQuorumOfTheOthers` fails without the fix, and `TestMistypedAddressOfOneOfTwoCoordinatorsCanBeCorrected` shows what is left. The tester's script `address_change_destroys_quorum.py` passes.

**Cost.** None.
