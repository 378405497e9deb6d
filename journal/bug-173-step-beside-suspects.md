# Bug 173: a step required a keyspace that its suspects kept from confirming

State: fixed

**Found by** a model that tested holds and recovery, on real processes (`step_blocks_confirmations.py`).

**How it showed.** 6 of 18 upgraded servers were killed. After G the network stepped to prefer-new, and no announce was `STORED` any more. It came with the fix of [bug 2](bug-2-hold-ends-at-write-grace.md).

**Cause.** The gates forget a suspect after G, but the [write quorum](bug-10-quorum-in-a-split.md) counts it for the whole hold: 13 of 12 servers.

**Fix.** With over F suspects of any age in v2, the gate of prefer-new needs a full write quorum of upgraded servers. That of new-only does not, since v2 is already required by then. The status names the remedies.

**Test.** `TestNoStepRequiresAKeyspaceWhoseSuspectsPreventConfirmation`.

**Cost.** The step waits for more servers, the end of the hold or `declare-crashed`. Such a crash after the step causes no step back; that is the cost of bug 10.
