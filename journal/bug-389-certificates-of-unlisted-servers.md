# Bug 389: certificates of servers that never joined were recorded

State: fixed

**Found by** a model that tested real processes.

**How it showed.** A server that failed its dial-back kept its certificate after the removal of the operator, and used up its owner's limit. No command showed it.

**Cause.** The certificate became pending before the dial-back and the subnet check.

**Fix.** It becomes pending only for a listed server, or together with a join. The tester also read that `membership list` omits a certified server that stopped over an hour ago. That was not run, and is unchanged.

**Tests.** `TestCertificateOfAServerThatFailsToJoinIsNotRecorded`.

**Cost.** The leader verifies a new server's certificate twice.
