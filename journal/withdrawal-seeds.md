# Seeds that combine withdrawals with other events

**Problem.** Each of the bugs 331 to 337 and 354 needed a withdrawal together with a restart, a restore, a phase step, a quota or a second provider. A seed withdrew an id directly after its announce, so none found them. The checker also saw neither streams nor pending withdrawals.

## What a seed draws

| Option | Verdict |
|---|---|
| More endings for a group, and timeline events on a cohort of providers | Rejected on paper. An event seldom falls between two calls for one id. |
| **A list of steps that the provider runs after each announce** | Chosen. The seed's file shows the sequence, and a step can be deleted to test whether it matters. |

From 4,360,000 on, seeds that end in 0 to 5 have these additions, which are drawn last. The others are unchanged, and include the two later seeds that this journal names.

- 2 to 4 groups alternate withdrawals of both kinds and announces. Between those, the provider may crash, lose its disk, return to a snapshot, be cut off or change its software. The last also moves the census of so few clients, and so the phase.
- In 40%, up to 24 providers withdraw one id over 16 times, while 1 or 2 replicas are out.
- In about 35%, a provider exceeds `max_entries_per_writer`, and withdraws all those ids.
- Half of the crashes of servers are power losses, and the run has 24 s more without faults. Over half have a lifetime of 60 or 100 s, since an expired record shows nothing.

## What the checker adds

- A complete result may not have a record once its provider has reported no pending withdrawal, even during a fault. That is not judged after a server has lost its disk or falsified replies.
- A streamed record must be authentic, and not withdrawn for longer than a repair takes.
- No withdrawal stays pending beyond its records' lifetime and two attempts.
- A withdrawal of an id that is not in the catalog hides nothing. That is accepted only if the provider says so and the history explains it.

## On the fourth release

With this lab on `6739bd8b`, 48 of the seeds 4,360,000 to 4,360,299 fail, all among the 180 with steps. All 48 pass at `8df3fee2`. They were assigned to bugs by their calls and sampled holders, so a few may have another cause. One counts twice.

| Bug | Sign | Seeds | Example | The example has no violation |
|---|---|---|---|---|
| 331 | An earlier claim stays on nearly all holders. | 12 (7%) | 4360045 | with plain withdrawals for those at expiry |
| 332 | An old provider in serve-both leaves the copies in v2. Most show only in streams. | 13 (7%) | 4360005 | without the downgrades |
| 335 | A result has a record of 1 or 2 replicas, after over 16 withdrawals of its key. | 11 (6%) | 4360084 | with 13 withdrawals |
| 354 | About 100 refused ids stay pending. | 6 (3%) | 4360072 | without the quota |
| Not assigned | | 7 | 4360021, 4360270 | |

The same change to 4360022, another seed of bug 331, left violations for other ids.

## After the fixes

Seeds 4,360,000 to 4,360,999 at `d77a1aa9`, with the first version of the quota, had 4 failures, which are [bug 426](bug-426-earlier-claims-wait-for-a-quorum.md).

After that fix, seed 4361192 found [bug 444](bug-444-slow-repair-streams-withdrawn-records.md), which the checker does not excuse. On the release, 4360270 shows repair that is as slow on saturated machines.

Of seeds 4362000 to 4362999, at `ba0e33aa`, two failed. 4362640 found [bug 453](bug-453-earlier-claim-only-in-v2.md). 4362884 steps below the gate, also at `6739bd8b`, after clients are downgraded during a split; it is [bug 7](bug-7-steps-on-the-wrong-side-of-the-gate.md).

Seed 4361925 found [bug 445](bug-445-resent-claim-follows-the-withdrawal.md). In 4361942, a provider and 10 of 12 servers returned to snapshots from before a withdrawal of refused ids. The provider renewed them, and one replica streamed them; no result had them. That is [bug 385](bug-385-withdrawal-without-entry-is-not-copied.md), and the checker still reports it.

A seed takes about 4.5 s of CPU time, and 9 s when all cores are busy.

## Wrong guesses

- The first quota was exceeded by 10 to 60% in one or two announces, mostly under long lifetimes, and found bug 354 in none of 150 seeds. Servers accepted different ids, and repair, which no writer's quota binds, spread them. Now later announces meet a full quota, and half of those seeds have a short lifetime.
- The first limit for a pending withdrawal counted from the call, and allowed one attempt. But the withdrawal of an earlier claim begins when that is found, and a lifetime counts from the end of the first attempt.
