# Projecting the production network

Problem: 60,000 servers, 600,000 clients and 2 billion records fit neither a test network nor the simulator. The simulator's live heap was 21 GB for 60,000 servers and 18,200 clients with almost no records.

| Option | Verdict |
|---|---|
| Fit log N to real runs of three sizes | Rejected as the only source. Up to 1,800 servers a client knows a large part of the network, so the curve has not begun: 1.5 hops there, 2.5 at 60,000. |
| Simulate everything with longer timers, as `simulated-60000.json` does | Rejected. It changes the traffic that is to be projected. |
| Simulate all servers with production leases, and scale clients and records by cause | Chosen. |

## Method

`wayfern-lab project` reads three histories and takes the last 30 s of each.

1. A real run and a simulation of one scenario give a factor: measured bytes over simulated bytes. The coordinators' bytes get a factor of their own. Hops and latencies are shown side by side, and are not corrected.
2. The simulator charges each datagram to the cause of its call: a write, another call of a client, or upkeep.
3. Clients do not talk to each other, so their bytes are multiplied by 600,000 / 18,200. Each looks up at the production rate, 0.066 a second.
4. Writes cost bytes per record. Half of the records are new each day. The lower figure charges those at the bulk cost of the small simulation, and renewals nothing. The upper one charges new records and every renewal at the cost in the large simulation, where a request has about one record.
5. Churn copies 30% of all records an hour, at the bulk cost. A server that returns with its disk needs less.

`scale.json` got the round trips of six regions for this. Without them, both latencies only measure the hosts.

## Check

`scale-light.json` at 8d060ec, one run each.

| | Measured | Simulated |
|---|---|---|
| All ready | 137 s | 137 s |
| Mean hops | 1.53 | 1.52 |
| First provider, p50 / p99 | 57 / 229 ms | 35 / 156 ms |
| Not found, p50 / p99 | 288 / 703 ms | 267 / 544 ms |
| Sent per peer | 1,088 B/s | 789 B/s |
| Sent by coordinators | 97 kB/s | 100 kB/s |

The simulator is right on structure, and about 20 ms too fast at the median. It has no handshakes, padding or queues, and the real run used 9 to 16 of its 24 cores in that window. Which of those explains how much was not separated. The byte factor is 1.38 in the window and 1.24 over the whole run.

## Known biases

- The large simulation ran at 38fe109, before later savings in refreshes and reads. It took 108 CPU minutes and 42 GB, and was not repeated.
- Its window is 60 to 150 s after each peer's start, when tables are still refreshed often, and heartbeats come every 15 s instead of 60 s. Both overstate bytes.
- Its stores are nearly empty. A production reply has a page of about 8 keys, so bytes per lookup are understated, and so is periodic repair.
- CPU time and queueing are not projected. The coordinators' CPU time at 60,000 servers is measured instead, in `coordinator-shards.md`.

Wrong guess: that the run would take 25 minutes. Starting 60,000 servers within one minute changes most views in every epoch, and that minute alone took more than half of the CPU time.
