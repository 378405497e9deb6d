# Bug 107: a subnet of dead members admitted no replacement

State: fixed

**Found by** a tester (a model) of the servers.

**How it showed.** 11 of a subnet's 16 servers died. No write was confirmed, no replacement was admitted, and no alert fired.

**Cause.** With over two thirds silent, nothing expires until enough new servers join, but the dead members filled the subnet's cap. `wayfern_spare_members` counted them too.

**Fix.** Members whose lease has run out leave room in their subnet. All members together stay below twice the cap, so a subnet cannot grow by falling silent. The gauge counts renewing members, and is also negative while fewer than a third renew. An operator can end the wait (bug 17).

**Tests.** `TestDeadMembersOfAFullSubnetAdmitReplacements`. The tester's script `full_subnet_admits_no_replacement.py` passes, with and without `--alert`. Each control passes too.

**Cost.** If the silent servers were only cut off and return, their subnet is above its cap until some leave.
