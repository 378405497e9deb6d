# Where the status page gets its data

The page has to show adoption over time and the health of every part of the keyspace. No process had either: the leader knew only the current reading, and a server only its own ranges. None of the options below was a matter of speed, so they were compared on paper, and only the chosen ones were built.

## Adoption over time

| Option | Verdict |
|---|---|
| The browser keeps what it has polled | The chart is empty when it is opened, which is when an operator wants it. |
| Every process polls the leader and keeps samples | 660,000 peers at one poll a minute are 11,000 confirmed reads a second, and a restart loses the history. Upgrading is a restart. |
| Only coordinators keep samples, in memory | A server's page has no history, and upgrading the coordinators erases it. |
| A timeline in the governor's replicated state | Chosen. It survives everything that the phase survives, and travels in the JSON that every process can already fetch. |

The state is rewritten at each reading, so the timeline must be small: 96 points of about 10 bytes. A ring of the last 96 would cover an hour and a half of a migration that takes weeks. Instead a reading adds a point only if it moved by half a percentage point, and a full timeline drops the point whose removal changes the area under the curve least. A change of phase weighs a thousand times the largest change of a share. In the test, 100,000 noisy readings of a ramp stay within 4 points of the readings, and a phase that lasted 100 of them survives.

## The keyspace map

| Option | Verdict |
|---|---|
| A server draws its own coverage | One region of about 2,000, and nothing on a client or a coordinator. |
| Servers report coverage in their renewals | More bytes on the busiest path, all the time, for a page that is rarely open. It also shows nothing when the coordinators are down. |
| Ask the replicas of 64 sample keys, on request | Chosen. It measures what a reader would get. |

Replica sets come from `GetHistory` instead of a walk, so one implementation serves coordinators, which have no routing table. The last sets are kept, and the map goes on without a leader. A reply vouches for all of a server's ranges, so a healthy server gets one query however many cells it is in. The endpoint is public, so one survey is shared by all callers and reused for 5 s.

## Testing

The first tests ran the real scripts through two polls with `chromium --dump-dom --virtual-time-budget`. The scripts build text nodes only, and the page's security policy forbids HTML from strings, so a later `innerHTML` throws instead of injecting. The JSDoc types pass `tsc --strict --checkJs`, with the new software's `panel.js` copied beside the others; CI does not run that.

## Looking healthy, and alarming

Tried on a devnet, the page was wrong in both directions, for three reasons.

| Cause | Example | Change |
|---|---|---|
| It drew only the present membership | green again once 5 lost servers were removed | The leader lists the removals of the last hour from the roster's history. Coordinators are asked one by one, since their health matters most without a leader. |
| Silence was not a state | "ready" for 50 s after `SIGSTOP` | A watchdog for each source, apart from its request's timeout. A single limit of 6 s would alarm whenever a survey waits for dead servers. |
| Samples missed short events | a peak of 0 after 2,000 ids | The provider keeps the peak, and counters give the totals. |

At 60,000 servers and 30% churn, about 25 servers are silent at any time and 18,000 were lost in the last hour. A count therefore cannot be the alarm. Losses are a warning only when they exceed the joins since the first of them by 5% of the network.

`--dump-dom` with virtual time cannot test any of this, because virtual time waits for a pending request. The tests now drive one open tab over Chromium's DevTools pipe, which needs about 100 lines and no library.

## Faults that nothing reported

A second walk, with production timers, found three more.

| Fault | Before | Change |
|---|---|---|
| Every store at `max_entries` | 300 of 300 ids unconfirmed without a cause; both pages said "no faults"; no log line or metric | Server and provider each keep their last write error for the status. An alert fires at 80%. |
| A new client whose file lists only replaced coordinators | Unready, but its log ended at "started" | One loop logs whatever the status says for three membership leases, which outlasts an ordinary start. |
| Three replacements and two parameters | Six lines of peer ids at the top of every peer's page, for ever | One line. |

The provider keeps a refusal only if its write ends unconfirmed. Any refusal would alarm in a large network, where some replica is always full. A full server also says so in its reply to a health query, in 2 bytes, so every page's map shows it. That rests on the count of entries, not on refusals, which one writer over its own quota can cause.

## Status page (from docs/monitoring.md at `64d3a27`)

![The status page during a migration, after 3 of 40 servers were stopped](../docs/status-page.png)

The page is embedded in the binary and loads nothing from elsewhere. It refreshes every 2 s while it is visible, and reloads when its process has restarted. The header and the tab's title show the worst state on the page. A panel whose source fails or is slow keeps its last content, dimmed, below the error; after 6 s without an answer from the process, the whole page is stale.

| Panel | Shows | Source |
|---|---|---|
| Notices | why the process is unready or refused, and the coordinators that are down and the servers that are suspected, silent, or lost in the last hour. Silent and lost servers are a warning only above 1% of all, or once 5% are not replaced | `/api/v1/status`, `/api/v1/network/coordinators`, `/api/v1/network/servers` |
| Migration phase | the phase, what blocks the next step, and the state of each keyspace | `/api/v1/network`, from the leading coordinator |
| Adoption over time | the shares of upgraded servers and clients against both gates, since the network began | the same; the coordinators replicate the 96 points that shape the curve most |
| Keyspace health | replicas and coverage in 64 ranges of each keyspace; a cell's tooltip has the counts | `/api/v1/survey` |
| Lookup latency | p50 and p99 by outcome, estimated from buckets that double in width | `/api/v1/activity`: this peer's last 10 minutes, and its totals |
| Announces | an upper bound of the CIDs that are being announced or retried, its peak, and a warning before records lapse | the same |

`wayfern-v1` shows the policy in place of the phase and the adoption. A coordinator lacks the last two.

### Keyspace health

A survey takes the key in the middle of each range, gets its replica set from the coordinators, and asks every replica to read its store there. It runs only on request, and its result is reused for 5 s. Beyond about 1,000 servers, a range has several replica sets and the map is a sample.

| Row | Counts the replicas that | Red when | Consequence |
|---|---|---|---|
| replicas | answer | more than `fault_count` do not, or the keyspace has fewer than `fault_count` + 3 servers | announces are `UNCONFIRMED` |
| coverage | can prove absence: they hold a lease and are outside a suspected split, and they or 6 others have caught up | more than 2 cannot | absent content is `UNAVAILABLE`; stored content is still found |

A cell is green if every replica counts, amber in between, and grey if the phase does not need the keyspace.
