# Renewal for intermittent providers

A provider that was online for 8 h and offline for 20 h lost up to 16 of 50 records. A restart moved the cursor's clock forward by the outage and more, to keep providers that start together from synchronizing, and the cursor hurried only for records with 13 h left. Any longer outage could then outlast a record.

A page is now due when its lease is one interval old, whatever the cursor's clock says. The cursor is always at the oldest page, so overdue pages come first with no queue, and the special case for a restart is gone.

| 500 simulated servers, 10 days, 50 ids | Most ids missing, before | After |
|---|---|---|
| 8 h on, 20 h off | 16 | 0 |
| 3 h on, 14 h off | 5 | 0 |
| 8 h on, 16 h off; 30% an hour each way | 0 | 0 |

The first attempt only tightened the deadline, and 120 providers that started together peaked at 2.41 times their mean. A new catalog skipped the pages of its first sixteenth of a lap, and its first region even if that was whole, so these were reached after more than one interval and piled up on the deadline. The first lap now starts a sixteenth later and runs that much faster, and a region is skipped only if some of its items precede the cursor.

Deadlines are kept for 64 buckets and an expiry is reused for 1/48 of the interval, so a lap is slightly shorter than the interval. In ten intervals, 200 servers got 11 renewals each instead of 10, and 8 servers 10 as before.

A lap that fills a keyspace keeps the old, later deadline. It inherits the earliest expiry of the whole catalog, which is always about to be due, so the new rule would send every record in one burst at a phase step.
