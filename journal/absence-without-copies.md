# Proving absence without waiting for a copy

## The problem

A replica had authority only once it had copied its whole range, and a quorum spares 2 of 20. So any three changes to a replica set within the time of a copy removed `NOT_FOUND`. On 60 machines, a split of 25 s cost 330 s of failed lookups. A preload before listing hid this for joins, and so delayed adoption by minutes. It could do nothing for promotions after a loss.

The same fault blocked the next step. With copies delayed by 10 minutes at 30% churn an hour, a set has 2 uncovered replicas on average, and 3 or more about a third of the time (Poisson arithmetic, not measured).

## Options

Only the last was built. The costs of the others are estimates.

| Option | Cost |
|---|---|
| The replica copies the one prefix on demand | 20 reads and a serial round for each uncovered replica: 120 reads after a 30% split. |
| The reply has only the gap's epoch, and the reader fetches and caches the past view | Most readers are cold, so two more serial rounds. |
| The reply has the past view | 1 to 5 kB in each such reply. |
| **The reply names the past replica set as a bitmap over the present view, plus the servers that have left** | A whole reply has 100 to 500 B on average in the tests below. The sources are mostly the present replicas, which the reader asks anyway. |

Sources are asked at the first reply that names them, not when the quorum is known to need them. That wastes about one read, and keeps a second round off the slowest replica's.

## The rule

The first idea was the copy rule as it stood: F+1 sources that cover the gap, and a reply from all but 2 of the past set. It loses a record on 3 holders as soon as gaps overlap. N1 displaces holder A, and has not copied. N2 joins and displaces N1. N2's past set has N1 and two holders, and the reader may omit those two. So a source counts only if it is complete itself, recursively. That also gives the F+1 rule for every older epoch by induction, and each server has to describe only its own gaps.

A closed gap at a later epoch would close all earlier ones of other servers too. This is not used, since one false list would then decide all 18 answers.

`internal/quorum/model_test.go` runs the real rule over every history of listings, removals, wipes and copies, with 6 replicas among 12 servers and F = 2. Every server without the record answers. To depth 5 (`-model-depth 5`, 47 million states) no confirmed record and no record on 3 holders is reported missing. Removing any part of the rule fails it within 4 steps, except the incarnation check: the model's copy is as strict as its reader, the product's is not, and so a unit test holds that check.

The bulk copy had the fault of the first idea, and the preload had kept its window short. `TestCopyFromAServerWithAGapLeavesThatGap` got a wrong `NOT_FOUND` from three joins and three holders that were slow to copy from. A copy now gains only the epochs since such a source's gap, and goes on to the replicas before it.

Two limits remain for a record that was never confirmed. Both existed before, and need it to stay on 3 holders through several changes.

- It is given up once all its *carriers* of some epoch are removed: the holders in the set, and the newcomers that replaced a holder and have not copied yet. A displaced holder may then still be alive.
- A returning server stops copying where its own old coverage begins. If two holders are unreachable, and the third carrier has had a gap since before this server left, it regains authority without the record. Waiting for that carrier would deadlock if it is displaced, since it then never copies.

## What went wrong

- **A server that was cut off covers too little.** It knows its view to be in force until its last grant, but stayed a replica until its removal one lease later, and that is where its successor's gap ends. It now walks the skipped views forward, for which `History` gained the view's last epoch.
- **16 gaps in a reply were too few.** In a rolling restart of 30 servers with no copy at all, the 21st server of a key is promoted up to 20 times. 2 of 1,201 lookups failed. The limit is 64.
- **Rebuilding all witnesses after each reply** took 3 ms a lookup in that test. Each server's witness is now kept until its evidence or the view changes.
- The model's first violation was its own: it forgave a record whose three holders were removed, and demanded it again as soon as one returned.

## Results

With copies that never end (`test/sim/recovery/absence_test.go`, production leases), no lookup fails:

| Event | Requests for an absent key, of 20 when calm |
|---|---|
| 15 s after a split of 30% heals | 26.3 |
| 50% more servers join in 90 s | 25.3 |
| a rolling restart of every server | 22.6 |
| four losses of 5% | 20.0 |

`slow-copies.json`, simulated, one run each: 80 servers with 33,000 records, 50 kB/s a transfer, 30% churn an hour. Absent lookups that end `NOT_FOUND`:

| Period | Before (cdaf421) | After (06c5f99) |
|---|---|---|
| 40% upgrade in 90 s | 1,598 of 1,598 | 1,632 of 1,632 |
| the first and the last of them listed in v2, after its upgrade | about 160 s and 240 s | under 4 s |
| from 15 s after the heal, for 140 s | 1,957 of 2,042 | 2,110 of 2,110 |
| 50% more join in 90 s | 2,672 of 2,672 | 2,606 of 2,606 |
| rolling restart | 4,784 of 4,807 | 4,864 of 4,864 |
| outside faults, with the loss of 5% | 6,479 of 6,564 | 7,107 of 7,107 |
| p90 outside faults, old reader | 137 ms | 160 ms |

The preload kept the two waves clean before, at the price of the second row. The cost now is in the last row: a lookup that needs a displaced server takes a second round.

With late data movement (02f5aff) the scenario again met every target at 100%. Later code can **miss** 99.9%. Absent lookups that end `NOT_FOUND` outside faults, one run each:

| Code | Seed 1 | Seeds 2 to 4 |
|---|---|---|
| `e1c6e05` | 7,204 of 7,204 | |
| `ecb265a` | **6,926 of 7,012** | |
| `dc10088`, just before [pending losses](bug-3-staggered-splits.md) | **7,077 of 7,094** | all |
| `d13eae5`, with them | **6,986 of 6,993** | all |
| with the fixes of bugs 208 and 209 | 7,053 of 7,053 | |

So pending losses did not introduce the miss. An earlier run with them had 99.0%, on a commit that was not recorded. In both `dc10088` and `d13eae5`, a server that fell silent seconds before the split stays a suspect. It holds keys together with returned suspects until those are pulled, and absent lookups recover 33 and 32 s after the heal, where 15 s are allowed. In `d13eae5`, one server had not ended its pulls 160 s after the heal; joiners then held the same suspects, and 6 more lookups failed. That is part of [bug 149](bug-149-slow-recovery.md). Every change alters the random draws, and neither fix of the last row addresses this wait, so that pass does not show it gone.

At 02f5aff, steady churn was run for an hour: 150 servers in six regions, 30% silent crashes an hour, fresh identities.

| | Absent lookups definite | Reads a lookup | p50, p99 |
|---|---|---|---|
| calm | 5,417 of 5,417 | 20.0 | 244, 364 ms |
| churn | 17,627 of 17,628 | 20.2 | 255, 376 ms |

The one failure had two replicas with open gaps and a third that was silent for the whole timeout.

## The other keyspace

A reader of a complete keyspace never asked the other one, so a lost range of v1 hid records that bridges could find.

- **When.** Falling back at the hedge delay would add a bridged lookup, about 60 reads, to every slow lookup, which is work created by overload. It waits a third of a request timeout. It is skipped if F+1 covering replicas have replied, unless the other keyspace can prove absence. So a held range or a coordinator outage causes no useless bridged lookups.
- **Privacy.** A v1 server knows the 8 multihashes under a prefix, and three v2 replicas can force a fallback. While v1 is written, its servers get every new multihash anyway. Afterwards the fallback would be the only leak, so it stops with the writes, although v1 still has records for H.

## Gaps (from docs/protocol.md at `be4638e`)

No lookup waits for a copy. A reader does for its one key what a copy does for a range. A server without authority adds its **standing** to each reply: its incarnation, the epochs that it covered from before the read until after it, and for each **gap** in those, the replica set of the gap's last epoch. These are the gap's **sources**. The reader asks those that are not replicas now, with the same prefix and in the same round.

A server is **complete** through an epoch if it covers the epochs up to that one, either all or all since a closed gap. A gap is **closed** when both hold:

| Complete through the gap's last epoch | So the reader has seen |
|---|---|
| F+1 sources or present replicas | every confirmed write |
| all but 2 sources, or all that are still listed, each with its incarnation of that epoch | a holder of any record on 3 holders |

- A source needs an accepted disk, but no lease. Its own gaps are older, so newcomers cannot vouch for each other.
- The reader's view decides who is still listed, and a source outside its region counts as listed. Removed sources are asked only if the others are too few or slow.
- A source read fences nothing, so it serves only its own lookup.
- Each gap is judged by the sources that its own server names, so one false list changes one answer.
- A server learns a gap's sources from its previous view, or from a coordinator right after the view change. It also fetches the views that it missed, and covers those in which it was a replica.

A standing adds about 45 B to a reply, and 50 B for each source that has left the region. In the simulator an absent key takes 20.2 reads at 30% churn an hour, and about 26 after a split of 30% or a wave of 50% more servers, if no copy ends:

    go test ./test/sim/recovery -run AbsenceNeedsNoCopy -v

## Dead sources in another region

On 100 one-core machines, `scale-overload.json` at scale 0.1 had 10 to 50% of absent lookups `UNAVAILABLE` from a power loss of 5% until the end, 3.5 minutes later. Every replica answered, and 9 to 16 of them had open gaps.

The simulator showed the same with that timeline, 180 servers, 300 records and `stalled_copies` on every server. A temporary dump of each open gap's missing sources found the cause. Nearly all open gaps were open only because an older one was. The oldest mostly read "removed, removed, silent and outside the region": 652 such outsiders in 545 gaps, against 131 listed and silent sources of the region.

Regions split as v2 grows, and merge and split again around a network split. So an old gap has sources that the reader's view says nothing about, and those counted as listed for ever. Three dead servers among 20 are common after a loss of 5% plus churn. One such gap keeps its server incomplete, which is then a listed and missing source of every later gap. The copy never had this fault, since it asks a coordinator who is listed. That is why only slow or late copies showed it.

The other suspects were no cause in these runs. No failure reached the limit of gaps or of servers, and no source had given up its coverage. Six sources had an answer under an older policy. The first read of a source under each view and policy is now free of the retry budget, and a source of another region is handed the newer policy at once. That gained 3 lookups of about 1,600 in one run and lost 2 in the other, which is noise. Eleven gaps of displaced sources had no usable list, which was not traced.

| Option | Cost |
|---|---|
| The reader fetches the other region's view | Two more serial rounds, and several servers must confirm that it is in force. Not built. |
| Signed views list the removed servers of former regions | A stored format changes, and a removal changes several views. Not built. |
| **The gap's server asks a coordinator, and adds a bit for each removed source** | 2 B a gap, 6 B with a removal. One `GetHistory` a lease for each gap view that reaches beyond the server's region, and one after a view change. |

A report can be old. Holder X of another region is removed and returns, and then holders Y and Z are removed. The three were never gone at one time, so the record must not be given up. A report therefore names its epoch, and counts only under a view that began no later. `TestModelHasNoAbsenceQuorumByAnOldRemoval` fails without that check.

The first version reported no suspect as removed. That kept gaps open for the whole write grace, which is an hour in production. Now the suspects stay listed only if 3 of the sources are suspects, as in a hold.

Absent lookups that end `NOT_FOUND` from 5 minutes of load on, with no copy at all, one run each:

| | Seed 1 | Seed 2 | Failures later than 75 s after the loss |
|---|---|---|---|
| before | 86.7% | 80.6% | 112 and 264 |
| with reports | 95.4% | 97.1% | 1 and 7 |
| and fewer than 3 suspects reported too | 95.5% | 98.8% | 1 and 7 |

The failures that remain are holds, gaps with 3 suspects, and a third dead source before its removal, or up to a lease after it in another region. The run on real machines was not repeated for this entry.

## A gap with two removed sources has no spare

Once slow servers answered again ([lanes](lanes.md)), 27 of 30 sampled failures of `scale-overload.json` had one shape: an old gap, two or more removed sources, and a listed source that had just crashed. The reader then needs every listed source, and a removal takes as long as a lookup's timeout. On saturated cores the slowest servers still had the gap of the split after 300 s, and a power loss of 5% had meanwhile used up the spares. Each later gap has that server as a source, so one open gap cost 4 to 12 answers.

| Option | Verdict |
|---|---|
| Copy within 60 s once a set has lost two servers, instead of four (`f4bd660`) | Kept. Steady churn moves 1.24 times the joiners' bytes, with the short ids of the same period, against 1.26 before both. It cannot help when copies are slow. |
| Copy faster | Returning servers went from over 300 s to 70 to 130 s, but the slowest of about 6 decides. |
| Count a finished spread as evidence | Needs new durable state and a new field. Not built. |
| **A replica that has copied the gap's epoch stands in for one removed source** | Chosen. The fastest copies now decide, and nothing changes on the wire. |

The first argument was that a replica which has copied an epoch has every record that was then on 3 holders. The model agreed to depth 5 (47 million states), because its copy is as strict as its reader. A model that did not write the rule showed that this is false for the product: a returning server copies only the epochs that it missed, and can stay without an older record.

The argument that holds is a count. A complete server covers the epoch of the record's write. Unless it was a replica then, it copied that epoch or the reader closed it, and either finds the record. So at most 17 complete servers lack it, and the rule needs 18 distinct ones. Below 20 members a set shrinks while a server is away, and the count fails, so the rule applies only to full sets. The reviewer found no wrong answer in the simulator, with or without that restriction.

The same runs showed a lookup spending its retries on removed sources, while a listed one that had restarted was never asked again. Removed sources are now asked once, unless F+1 cannot be had without them.
