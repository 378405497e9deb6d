# Bug 81: full servers never regained authority after a removal

State: fixed

**Found by** a model that tested the replicas.

**How it showed.** With 10 servers, of which 3 were full, one disk replacement ended every `NOT_FOUND`, and all reported ready.

**Cause.** The pull after a removal was retried for ever, and the quota refused it.

**Fix.** A full server ends its [verification](verification.md) once 3 other replicas have ended theirs, since every surviving record is then on 3. With fewer, it is unready after 3 L and says why.

**Tests.** `TestFullServersRegainAuthorityAfterAShrinkAndARestart`. The tester's `full_servers_never_regain_authority.py` passes.

**Cost.** That of the verification.
