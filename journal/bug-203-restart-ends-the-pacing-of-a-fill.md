# Bug 203: a restart after one failed page sent a whole fill at once

State: fixed

**Found by** a model that tested the operator's tools, disks and pacing, on real processes.

**How it showed.** In prefer-new, an old provider restarted while one page of its fill was unconfirmed. It then sent the rest of its catalog to v2 without pacing.

**Cause.** The saved state has only the lowest unconfirmed serial, so the retry sweeps most of the catalog. That costs only digests, unless the keyspace is not filled yet.

**Fix.** A sweep that retries renewals skips the offsets that a fill has yet to pass, and gives the fill their deadline. It does so while another required keyspace is filled, and this one is not marked complete. A second tester found that last condition missing: ids that had been provided offline were then `NOT_FOUND` in new-only, with a clean status. A third found the same just before v1 is marked, so v1 is never skipped for such ids (`TestRetryAfterARestartNeverSkipsV1`, [bug 224](bug-224-restart-unpaces-v1-fill.md)). Otherwise the sweep may have ids that are stored nowhere, and stays an unpaced retry, as the [guarantees](../docs/guarantees.md) allow.

**Tests.** `TestRestartAfterAFailedPageKeepsTheFillPaced` fails without the fix, and `TestRetryAfterARestartSkipsNoCompleteKeyspace` without that condition. The tester's `restart_after_failed_page_fills_at_once.py` passes, as does its control.

**Cost.** A new id that such a sweep selects reaches the keyspace with the fill, like the stored ones, and no longer counts as unconfirmed meanwhile.
