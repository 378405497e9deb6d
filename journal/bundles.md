# Bundles: several reads in one datagram

## The problem

At 1,000 lookups/s among 40 servers, a gateway took 1,100 µs for each lookup and the servers 1,600. [Local changes](wake-ups.md#what-stands-in-the-way) could give a tenth. On 4 cores the network was saturated at 1,500/s, and a lookup cost no less there: the reader's limiter keeps the servers' queues short, so each packet still woke a server.

## The choice

A request may wait 4 ms for others to the same server, and the responses return in one datagram. `lab/gateway --records 10000 --duration 5s` on 4 cores of a shared guest, one run each:

| Wait; loops | Datagrams sent, gateway µs, servers µs at 1,000/s | Absent p99 at 1,000/s, 2,000/s, 3,000/s, ms |
|---|---|---|
| none; 2 | 20.0, 1,088, 1,574 | 50; 3,462; 44% fail |
| 2 ms; 2 | 17.0, 855, 1,182 | 8; 22; 2,959 |
| 2 ms; 1 up to 2,000/s | 9.7, 791, 1,005 | 11; 11; 315 |
| 4 ms; 1 up to 2,000/s (chosen, with 1,500/s) | 6.8, 523, 650 | 9; 19; 73 |
