# Census and gates

## Problem

The client share comes from servers' reports, and each client reports to 3 servers. One estimator must be exact with 4 clients on 40 servers, where a real client looks like an outlier. It must also be within 1 point on 2,000 servers, with false reports and with clustered upgrades.

## Estimators

Largest error in points, over true shares from 0 to 100%, before the rounding to whole clients. The cases are those of `estimator_test.go`. "Clustered" upgrades the clients with the lowest positions, "crowded" puts all clients of one version in 2% of the keyspace, and a "plausible" report is 150 clients where the mean is 30.

2,000 servers and 20,000 clients, 3 populations:

| Estimator | uniform | clustered | new crowded | old crowded | 10% loss | one huge | one plausible | two adjacent huge | ten scattered huge |
|---|---|---|---|---|---|---|---|---|---|
| plain sum | 0.00 | 0.00 | 0.00 | 0.00 | 0.09 | 100 | 0.25 | 100 | 100 |
| mean of servers' shares | 0.35 | 3.47 | 90.86 | 73.24 | 0.46 | 0.39 | 0.39 | 0.43 | 0.75 |
| median of servers' shares | 0.56 | 50.00 | 93.00 | 75.00 | 0.68 | 0.56 | 0.56 | 0.56 | 0.61 |
| sum without the top 5% | 0.22 | 2.71 | 93.00 | 100 | 0.24 | 0.20 | 0.20 | 0.20 | 0.16 |
| sum, capped at 4 × median | 0.00 | 0.02 | 86.62 | 68.79 | 0.09 | 0.19 | 0.19 | 0.37 | 1.84 |
| corroborated, regions of 3 or more | 0.00 | 0.00 | 0.00 | 0.00 | 0.47 | 0.06 | 0.05 | 0.05 | 0.03 |
| corroborated, 8 or more | 0.00 | 0.00 | 0.00 | 0.00 | 0.09 | 0.01 | 0.08 | 0.03 | 0.03 |
| **corroborated, 20 or more** | 0.00 | 0.00 | 0.00 | 0.00 | 0.09 | 0.01 | 0.09 | 0.01 | 0.03 |
| corroborated, one region | 0.00 | 0.00 | 0.00 | 0.00 | 0.09 | 0.01 | 0.13 | 0.01 | 100 |

40 servers, with 400 clients (30 populations) and with 4 (200 populations):

| Estimator | 400: clustered | 400: huge | 400: plausible | 4: honest | 4: huge new | 4: huge old |
|---|---|---|---|---|---|---|
| plain sum | 0.00 | 100 | 11.57 | 0 | 100 | 100 |
| mean of shares | 13.98 | 4.85 | 4.01 | 25 | 28 | 32 |
| median of shares | 50.00 | 5.56 | 5.56 | 75 | 75 | 75 |
| without the top 5% | 9.90 | 1.04 | 1.04 | 25 | 25 | 25 |
| capped at 4 × median | 1.60 | 10.22 | 10.16 | 0 | 57 | 57 |
| corroborated, 3 or more | 0.38 | 5.67 | 2.33 | 0 | 10 | 25 |
| corroborated, 8 or more | 0.38 | 0.55 | 5.59 | 0 | 10 | 25 |
| **corroborated, 20 or more** | 0.00 | 0.55 | 5.86 | 0 | 10 | 25 |

Every statistical cap confuses a busy server with a false report. Corroboration uses the structure instead. A client's 3 servers lie in one region, so an honest count is at most half the sum of the region's other counts, however the clients are distributed. A second limit, 3 times the third largest count, stops a false count from growing with the region. A count above the limit is clipped, and one above twice the limit is discarded, so a huge one gains nothing.

Regions of 8 and 20 measure alike. Twenty is the size of a membership region, from whose view a client picks its servers, so a client that skips a silent server still stays inside it.

**There are two estimates.** The first guess was to require 3 witnesses for every count. Then one server that omits an old client erases it, because its other two servers look like a colluding pair. With 2 witnesses everywhere, one server can double a small count. So a count that argues for a step needs 3 witnesses, and one that argues against it needs 2. `TestOneFalseReportCausesNoStep` fails with either single choice.

**Counts are whole clients.** The lenient count admitted a client with 2 witnesses but still divided by 3, so it was no upper bound. In the simulator, one server of the only old client left; 2 of 3 read as 2 / 2.67 = 75% for a whole 3 s dwell, and the network stepped forward. The mirror case steps back at exactly the gate (`TestMissingReportOfAClientCausesNoStep` fails both ways without rounding).

| Option | Result |
|---|---|
| send the heartbeat to the next server at once | rejected by calculation: that server counts the client only two intervals later |
| scale by listed / reporting servers | rejected: the server had left the list, and a restarted one reports too |
| **round the network's totals: up against a step, down for it** | covers 1 or 2 missing reports, and retention covers 3 or more; the bias is under one client at any size |

A gap remains for a client that loses reports before three readings have shown it, when 3 or more reports are missing in all.

### What is impossible in a tiny network

- With 4 clients, one report is a twelfth of the evidence. One server can raise 2 of 4 to 9/13 = 69.2% before rounding and 2/3 after it, which happens to stay below 70%, and cannot hide the last old client. But at 3 of 4 it can add old clients that look like late heartbeats, and so keep the 70% gate closed or cause a step back.
- Losing two of a client's three reports removes it from a reading: errors reached 50 points with 10% loss. Retention and the dwell time absorb that, not the estimator.
- Three colluding servers of one region look exactly like clients. In a large network, a [later bound](bug-20-forged-census.md) limits how many.

## Peers that disappear

A cut-off client looks like one that went offline. So does a server, when too few are cut off for the coordinators to suspect a split: without 3 old servers of 40, 92.5% becomes 100%.

| Option | Result |
|---|---|
| count what is visible | a split opens the gate (`TestSplitCausesNoStep` fails without either history) |
| count every missing client as old | rejected by calculation: a daily swing of a third would keep the 95% gate closed |
| retain each version's maximum | rejected by calculation: an upgraded client also stays counted as old |
| **retain earlier readings, and treat growth of one version as conversion from the other** | no step in 9 split scenarios; an upgrade takes effect at once |

A forward step uses the lowest share with or without the missing peers, and a step back the highest. A peer is retained only after three readings, because reports differ in age and can briefly count it twice.

The first version retained only the 3-witness count. An old client that had lost one server was then never retained, and a short split opened the gate in the simulator. Each direction now retains its own estimate (`TestClientWithAMissingReportIsRetainedInASplit`).

Retention lasts L + G, like a suspect. "Never" cannot be had together with "use the server share when no client is online". H was rejected, because one old provider that stops would block a development network for 10 minutes. The price of L + G is that *stopping* an old peer opens a gate up to 23 s later than upgrading it does. A longer split looks like a permanent loss, as it does to the membership. The first version retained only clients; reading the coordinator's test for a suspected split showed the gap for servers.

## Counting online time

Crediting a client until a timeout after its last heartbeat lets a peer with a new identity per heartbeat count several times. The counter instead reports who was between two heartbeats at one instant, two intervals ago. A steady client weighs exactly 1, which the 4-client case needs. A peer that rotates after n heartbeats weighs 1 − 1/n at any heartbeat rate (measured within 0.02). The cost is two intervals of delay for a new client and after a server's restart. A change of version takes effect at once.

## Readings and cost

A reading is invalid while the leader is younger than L, or under 90% of the listed servers report. A short series of them pauses the dwell. Resetting it would let one election a day block a 24 h dwell for good.

Pausing alone was not enough. In the simulator, the dwell was served, every server crashed, and most clients were downgraded meanwhile. The first valid reading after the restart had empty counters, fell back on the retained clients, and started the step. A forward step now needs valid readings in a row for three heartbeat intervals and a renewal. That runs concurrently with the dwell, and left the times below unchanged.

An unbounded pause was wrong too. A leader was paused for 21 s while nearly all upgraded servers were down, and resumed without an election, so the gap even counted toward the dwell. A gap above 2 × (L + reading interval), which one election cannot cause, now restarts the forward dwell. The price is that an outage of a few minutes delays a production step by up to a day.

In the simulated development network, a step is installed 5.5 to 10.5 s after the last restart that its gate needs.

`BenchmarkAdvance` with 60,000 servers, on a loaded 32-core AMD EPYC: 45 ms for a reading, once a minute, and 0.2 ms between readings. That is the worst case, a scan that finds no v2 member. The state is about 1 KB and changes only at readings and policies.

## Servers that return from a long split

Two of 7,000 seeds stepped forward at a true 67% against a gate of 70%. A split had outlasted L + G, so the far side was forgotten. At the heal its servers rejoined within a second and met the server gate, while its clients took three more seconds to be counted, and the dwell was 1 s. The census now warms up again when over a tenth of the reporting servers are new. Servers that return more gradually are not covered; a dwell of hours is.

## Gates (from docs/migration.md at `25fbb84`)

Adoption is the lower of the server share and the client share. With no clients online it is the server share.

| Step | Condition |
|---|---|
| forward | `adoption` at or above the gate in every valid reading for one dwell time (at least two heartbeat intervals and a renewal interval), and at least 8 servers in v2 |
| back | `step_back_adoption` below the current phase's gate for one dwell time; or three readings in a row that are at least 5 points below it, or in which old servers keep v2 from having 8 |

- Automatic steps go one phase at a time, and each phase lasts at least one dwell time. So swings shorter than the dwell time cannot make the phase alternate.
- The 8 servers (`fault_count` + 3) are part of both gates. With fewer, v2 confirms no write, so the network steps back whatever the share: 7 upgraded servers of 9 are 78%, and still cause a step back to `serve-both`.
- An invalid reading neither extends nor ends a dwell, but a forward dwell restarts after 2 × (L + `reading_interval`) without a valid reading: 140 s in production, which is more than one election takes. After any invalid reading, or one in which over a tenth of the reporting servers are new, a forward step waits for valid readings over 3 × `heartbeat_interval` + `renew_interval`, because restarted servers report no clients at first.
- Clients are counted whole. A client that one of its servers does not report is rounded in the direction that delays the step.
- Uncertainty delays a step and never causes one. Suspected and silent servers count as old in `adoption` and as new in `step_back_adoption`. A peer that disappears still counts, for the retention time, in whichever of the two it would otherwise move toward a step.

## Accuracy and limits (from docs/migration.md at `25fbb84`)

Every online client sends heartbeats to its 3 closest servers, and a count matters only as far as other servers of the region corroborate it. The table gives the largest error of the client share among 2,000 simulated servers and 20,000 clients. It does not depend on hardware:

```sh
go test ./internal/migration -run TestClientShareIsWithinOnePoint -v
```

| Case | Error in points |
|---|---|
| upgrades spread evenly, or clustered in part of the keyspace | 0.00 |
| 10% of the heartbeat streams lost | 0.09 |
| one server reports a huge false count | 0.01 |
| one server reports a plausible false count | 0.09 |
| ten scattered servers report huge false counts | 0.03 |

On real peers, with 2,000 servers (96% upgraded) and 2,000 clients (60% upgraded), the largest error of `server_share`, `client_share`, `adoption` and `step_back_adoption` is 0.00 points, and `client_count` is exact. That is over 60 s of status polls, under lookups and announces but without churn or packet loss, with a 45 s lease and 15 s heartbeats. The run takes about 4 minutes on 6 x86-64 cores:

```sh
TMPDIR=/dev/shm go test ./test/census -v -run Census/accuracy -timeout 20m -args -servers 2000
```

The estimate has these limits:

- Three colluding servers of one region can report any count, and two can delay a step. Hold the phase if the shares are implausible.
- Identity rotation gains nothing, but parallel identities count as clients, up to `max_clients_per_subnet` at each server.
- In a network of 40 servers, one server's plausible false count can move the client share by 6 points or more.
- A split that outlasts the retention time is treated as a permanent loss of the far side. Hold the phase during a long split.
- If the last v2 servers leave and others replace them, v2 cannot prove absence for one horizon. Without `await_complete`, absent content is then `UNAVAILABLE` in `new-only` until that time has passed.

## Seed 9354 at `64d3a27`, `unjustified_step_back`

A server that cannot be dialed runs as a client, sends heartbeats and counts in the client share. The checker computes the true share from the roles that the scenario gave. In this seed the network has 6 clients, so a few old servers behind cut links moved the estimate across the step-back gate. No record was lost, and the peers in question were old readers, so the step was the safe direction. Neither the census nor the checker was changed: the history does not record the role in which a server runs, and it would have to before the checker could judge this case. The seed passes at `a2fcbd8`, which is no evidence of a fix. It failed again at `bf9f6a5`, and [the product was fixed](seed-survey.md#violations).

## Seed 5247 at `a2fcbd8`, `gate_not_met`

The network stepped to new-only at 36.4 s with 5 of 7 clients upgraded, 71%, against a gate of 75%. One of the two old clients started with an empty disk at 27.29 s, and the only coordinator was paused from 27.35 to 32.84 s, after an overload. Without that client the share is 83%. So it probably joined too late to be counted, while the checker counts it from its start. This was read from the history; the census was not traced. The network stepped back at 57.8 s.

A trace of the readings confirmed the uncounted client and showed the defect. The client could bootstrap only at 33.04 s, after the pause. The paused leader took no reading for 6.1 s, and handled its queued renewals before the next one, which was therefore valid. The gap was below the 8 s that restart a dwell, so the governor took the two readings for consecutive: no warm-up followed, and the pause counted toward the dwell time and aged the retained clients.

A reading that is later than its interval plus the age limit of a report now acts as if an invalid one had preceded it. The warm-up then ends with the first reading that has the new client. `TestCensusWarmsUpAfterAShortLeaderPause` fails without that.

Not covered: a client that needs more than one heartbeat interval to bootstrap after the outage. A dwell of minutes or more covers it.
