# Bug 277: a restart discarded the conversions of an unfinished list

State: fixed

**Found by** a model that tested the fix of an old provider's conversions.

**How it showed.** A provider with 6,000 `STORED` ids and an uplink of 256 kbit/s was downgraded, and restarted every 20 s. After a lifetime of 100 s, 16 to 30 of 30 sampled ids were `NOT_FOUND`.

**Cause.** Conversions were saved only when a whole chunk of up to 16,384 ids had ended.

**Fix.** The new ones are also saved every 3 s.

**Tests.** `TestRestartKeepsTheConversionsOfAnUnfinishedList` fails without the fix.

**Cost.** A chunk that takes longer than that is written twice.
