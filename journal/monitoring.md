# Served requests, and alerts under churn

**Problem.** A server exported nothing about the requests that it served, so a slow one was invisible: readers and writers route around it. `/metrics` shared its port with the API. At 30% churn an hour the rules raised `WayfernProcessDown` 444 times in 3 hours for 500 servers.

## Counting replies

A Prometheus histogram needs a label lookup and several atomic operations for each observation. Every reply already takes the loop's lock, so each lane has plain counters under it: 4.0 to 4.2 ns a reply (`BenchmarkCountReply`, 3 runs). Replies other than reads also gained a read of the clock. Reads used to take the lock twice and now take it once. Counters by message type would have needed 10 times the memory in each of the lab's thousands of peers; the lanes are also what the queues belong to.

Failures have no latency, since fast refusals would make an overloaded server look fast.

Disk use is a walk of the data directory: 0.07 ms for 10 files and 20 ms for 5,000 (`BenchmarkMeasureDisk`, one run), at most every 10 s and only on a scrape. The status page samples the registry every 5 s, so the disk, process and Go collectors are in a second registry.

## Alerts

No rule can name a crashed server, since 18,000 of 60,000 crash each hour. A fixed share does not work either: 20 servers lose a fifth within 10 minutes in 2% of all windows. The limit is twice the expected losses plus 3 standard deviations. It counts servers that were seen in the last 10 minutes, so it does not matter whether service discovery drops dead targets.

`TestAlertsIgnoreChurnButNotTheLossOfASite` gives promtool 3 hours of random churn for 20 and 500 servers. `TestPrometheusFillsTheDashboardAndNamesOnlyTheSlowServer` runs Prometheus against real processes, of which one is stopped for 400 of every 500 ms and one is killed.

No build of Grafana was available, so the dashboard's queries are tested and its rendering is not.
