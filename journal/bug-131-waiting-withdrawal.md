# Bug 131: a waiting withdrawal undid a later stream

State: fixed

**Found by** a model that tested clients.

**How it showed.** `unprovide` waited behind a queued call and was interrupted. A later `provide` of the id exited 0, and the id still left the catalog.

**Cause.** A withdrawal waits for the queued calls that have its ids. Streams bypass that queue.

**Fix.** A stream first starts the waiting withdrawals, and the calls before them.

**Tests.** `TestWaitingWithdrawalDoesNotUndoALaterStream`. The tester's `queued_withdrawal_undoes_later_provide.py` passes, with and without the trigger.

**Cost.** Those calls run beyond the limit of 64. Their ids count as waiting until they end, so memory stays bounded.
