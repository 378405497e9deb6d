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
