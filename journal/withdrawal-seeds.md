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
