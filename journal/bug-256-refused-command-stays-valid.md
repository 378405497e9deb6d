# Bug 256: a refused command could be replayed later

State: fixed

**Found by** a model that tested the operator's commands.

**How it showed.** `resume-v1-writes` was refused in new-only. After an automatic step back, a proxy repeated the request, and 20 of 20 multihashes reached v1.

**Cause.** A refusal used up no sequence number, so the signature stayed valid until another command committed.

**Fix.** The leader commits an empty command with that number, and only then reports the refusal. Earlier releases apply it alike. A key that is not an operator's uses up no number.

**Tests.** `TestRefusedCommandCannotBeReplayedOnceItWouldBeAccepted` fails without the fix. [Four tests](test-changes.md#refused-commands) assumed the former numbering.

**Cost.** A refusal waits for a commit, and a simultaneous command is refused too.
