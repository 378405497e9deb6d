# Bug 396: a certificate from a fast clock survived its revocation

State: fixed

**Found by** a model that tested real processes.

**How it showed.** An unused certificate, issued on a clock that was 60 s ahead, admitted its server after a revocation 3 s later.

**Cause.** The times of two operators' clocks were compared without a margin.

**Fix.** The leader refuses a new certificate unless it follows the revocation by over `clock_tolerance`. The replicated rule is unchanged, so logs replay as before. Operators' times are now also compared with the coordinators' agreed clock. A revoking machine that is behind by more than the tolerance is still not noticed.

**Tests.** `TestRevocationCoversACertificateFromAFastClock`.

**Cost.** A revoked server or owner gets a valid certificate only 5 minutes later.
