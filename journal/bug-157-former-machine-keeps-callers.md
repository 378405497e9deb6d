# Bug 157: a moved coordinator's former machine kept the servers that had its address

State: fixed

**Found by** a model that tested the operator's tools and disks.

**How it showed.** A coordinator moved by a change of its DNS record, its former machine started again, and the moved one was later elected. 7 of 10 servers had no lease until the former machine was stopped, while every coordinator reported ready.

**Cause.** A name was resolved again only after a call without a reply. The former machine replied that it knew no leader.

**Fix.** A refusal or a redirect also checks the name, and the address is replaced if the name no longer has it.

**Tests.** The case "host name" of `TestServersReachAMovedLeaderWhileItsFormerMachineAnswers` fails without the fix. The tester's `dns_former_machine.py` and its control pass.

**Cost.** While a named peer refuses or redirects, each caller makes at most one DNS query for it per `renew_interval`.
