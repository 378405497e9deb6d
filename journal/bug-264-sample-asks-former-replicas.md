# Bug 264: the completeness sample asked replicas that had left

State: fixed

**Found by** a model that tested networks of several regions.

**How it showed.** The servers of one region were replaced, one at a time. Every sample then said that v2 lacked a quarter of the stored records, named a healthy provider as blocking, and v2 did not become complete.

**Cause.** A sampled server looked for v2 records under its cached view of their region. Only a reply from that region replaces the view, and the F+1 replicas that it asked had all left.

**Fix.** If a key is missing and a replica gave no answer for its region, the server revalidates that view and asks up to F+1 further replicas. A requested spread uses cached views too, but its failure only makes a server a suspect.

**Tests.** `TestSampleMissesNoRecordOfARegionWhoseServersWereReplaced` fails without the fix.

**Cost.** One walk for each such region, and up to twice the requests for such a key.
