# Bounds for withdrawn entries

**Problem.** A withdrawn entry stays for `record_lifetime`, and nothing bounded those of a key or a provider. They stalled reads ([352](bug-352-withdrawn-entries-stall-reads.md)), used the quotas ([328](bug-328-withdrawals-block-renewals.md)) and overflowed pages ([335](bug-335-pages-omit-withdrawals.md)). The rejected options below were reasoned about, not built.

## Entries

| Option | Result |
|---|---|
| Evict the oldest withdrawn entries of a key | Rejected. Repair moves a withdrawal only with an entry, so a replica that had missed it would keep the record. Replicas would also pull evicted entries from each other without end. |
| Refuse announces under a key with many | Rejected. A later announce of a withdrawn id must work. |
| Skip them through the index | Chosen. A read beside 20,000 scans under 2,000 rows instead of up to 4 million. |

Withdrawn entries get half of each entry quota on top. The same share for both quotas keeps one provider from taking more of a store than before. A provider that withdraws a full quota can store half of it again at once, and the rest after `record_lifetime`.

If the withdrawn entries that a provider sends do not fit, the store keeps their withdrawal, omits them, and acknowledges the write. So a provider of `6739bd8b` stops retrying too (bug 354). A copy still fails then, since it must be complete.

## Leases

| Option | Result |
|---|---|
| Limit withdrawals to the part of announces | Rejected. A full server would refuse them, and the split ranges of the next renewal need not fit a quarter. |
| A separate counter for withdrawals | Rejected. It changes the stored format, and misses withdrawals at expiry, which are ordinary leases. |
| Never refuse a lease of a stored entry | Rejected. Each entry could have a lease of 4.5 kB. |
| Room for each stored entry, with a cap | Chosen. The index has the counts, so nothing stored changes. |

## Readers

| Option | Result |
|---|---|
| Drop a claim that most replicas lack | Rejected. A record on 3 holders must be found. |
| Mark a page that omits withdrawals | Rejected. Readers of `6739bd8b` refuse unknown flags, and no page has a withdrawal without its entry. |
| Read a page that starts at the claim | Rejected. Without the entry, the server has no position under which to seal the page. |
| Ask for the withdrawals of the claim | Chosen. It costs one round, only for a claim on a minority. |
