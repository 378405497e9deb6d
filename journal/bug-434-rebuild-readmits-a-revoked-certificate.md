# Bug 434: a rebuild readmitted a server with a revoked certificate

State: fixed

**Found by** a model that tested real processes.

**How it showed.** All coordinators lost their disks. After `network rebuild`, `certificate revoke --owner` ran while that owner's server was down. The server returned with its revoked certificate, and got a lease.

**Cause.** The fix of [bug 366](bug-366-rebuild-forgets-admissions.md) admits the former members without a valid certificate, and no view names their owners. The error of a presented certificate was ignored for any server that needed none.

**Fix.** A server that presents its own revoked certificate is refused, unless a later one is recorded. One that deletes the file still rejoins, and is listed without an owner. Nothing that survives the loss links it to that owner, so it must be revoked by peer id.

**Tests.** `TestRevokedCertificateExpelsAServerThatWasListedWithoutIt`.

**Cost.** A member without a certificate loses its lease if it installs a revoked one. Only the leader decides this, so logs replay as before.
