# Journal

Each entry records one design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its time, and so does a section that came from the manual. The [manual](../README.md#documentation) describes today's product, and [performance](../docs/performance.md) has the current figures.

The [bug index](bugs.md) lists one entry for each bug, with its state. [Release details](release-details.md) has every change of the second and third releases.

## Lookups and routing

- [Lookups near the floor](lookup-latency.md)
- [All replicas at once, and answers from memory](fan-out.md)
- [What the slowest lookups wait for](slowest-lookups.md)
- [Reads in the first packet](prekeys.md)
- [Routing: reaching the true closest servers in a sparse keyspace](routing.md)
- [Rejoining after all known addresses change](rejoin.md)
- [Sibling regions without contacts in each other](empty-buckets.md)
- [Proving absence without waiting for a copy](absence-without-copies.md)
- [Stale addresses and buried providers](stale-answers.md)
- [Gateway throughput and HTTP overhead](gateway.md)
- [Wake-ups, hand-offs and packets](wake-ups.md)
- [Bundles: several reads in one datagram](bundles.md)
- [First providers first](first-providers-first.md)
- [What routing costs at the capacity](routing-costs.md)
- [The cost of a call among many processes](call-cost.md)

## Announces

- [The sweep, renewal and flow control](announcing.md)
- [Bulk calls of many providers](bulk-calls.md)
- [Bulk calls beside slow servers](calls-beside-slow-servers.md)
- [One table for a provider's unconfirmed ids](provider-backlog.md)
- [Leases under random withdrawals](lease-designs.md)
- [Signed withdrawals](signed-withdrawals.md)
- [Renewal for intermittent providers](intermittent-providers.md)
- [An old provider's announce through bridges](bridged-announces.md)
- [Back-pressure on writes](write-back-pressure.md)
- [Write flow control on real machines](write-flow-on-machines.md)
- [Verifying claims on holders](batch-verification.md)
- [Stores that wait in their server](queued-stores.md)
- [Small writes from many providers](small-writes.md)
- [Where a withdrawal goes, and when it ends](ending-withdrawals.md)

## Storage and repair

- [Detecting a restored directory](restore-detection.md)
- [The packages of a holder](holder-packages.md)
- [The core's boundaries, measured](boundaries.md)
- [The stores](store.md)
- [Layout and memory of the record store](store-layout.md)
- [The index in memory, and cheaper writes](entry-index.md)
- [Detecting lost durable writes](lost-writes.md)
- [Fewer syncs](syncs.md)
- [The cost of a server's answers, upkeep and memory](server-cost.md)
- [Reconciliation whose cost follows the difference](reconciliation.md)
- [Streams, and comparison by scanning](streamed-copies.md)
- [Cheaper joins, and recovery on saturated cores](cheaper-joins.md)
- [Lookups and catch-up in waves of restarts](restart-waves.md)
- [The main job on 1,000 machines](thousand-machines.md)
- [Cached range summaries](range-summaries.md)
- [Catch-up with large stores](catch-up-at-size.md)
- [Late copies and retained records](late-copies.md)
- [Copies under bulk writes](copies-under-bulk-writes.md)
- [The bytes of a restart and a short split](restart-bytes.md)
- [A share of its own for recovery](recovery-share.md)
- [Cheaper pulls of the key filter](filter-pulls.md)
- [Bounds for withdrawn entries](withdrawn-entries.md)

## Membership and coordinators

- [How the membership rules were turned into code](membership-rules.md)
- [Coordinators](coordinators.md)
- [Sharding the coordinators](coordinator-shards.md)
- [Telling churn from a split](split-detection.md)
- [Slow servers keep their leases](slow-servers.md)
- [A model of the key filter](key-filter-model.md)
- [The key filter's table, coverage and reads](key-filter.md)
- [Intents and deadlines](intents.md)
- [Losses that need an operator](operator-remedies.md)
- [Recovery without an operator: targets and limits](recovery-targets.md)
- [Rebuilding the coordinators](rebuild.md)
- [Changing a running network](live-configuration.md)
- [Operators' roles in revisions](operator-roles.md)
- [Records that only lost servers have](thin-records.md)

## Migration

- [Phase rules](phase-rules.md)
- [Census and gates](census.md)
- [Admission of servers](admission.md)
- [Stopping and resuming v1 writes](v1-writes.md)
- [Policy timestamps](policy-timestamps.md)
- [The sample before v2's mark](completeness-sample.md), and [the passes that replace it](proven-completeness.md)
- [What the census retains](census-retention.md)

## Transport and overload

- [Callbacks on a host, rather than returned actions](state-machines.md)
- [Transport: datagrams, with QUIC for large payloads](transport.md)
- [Wire format 2](wire-format-2.md)
- [Relays](relays.md)
- [Lanes: keeping leases and catch-up alive under overload](lanes.md)
- [Retries that kept a network down](overload.md)
- [Lookups under overload](admission.md)
- [Short queues under overload](queue-delay.md)
- [A limiter that refuses only a lasting excess](limiter.md)
- [Overload from many occasional clients](occasional-clients.md)
- [A cold start beyond the cores](cold-start.md)
- [CPU time per lookup, and `scale.json` on 32 cores](lookup-cpu.md)
- [One budget for background work](background-budget.md)
- [Why `scale.json` collapsed](scale-collapse.md)
- [Where the time of the main job goes](where-the-time-goes.md)

## Interfaces

- [Serving IPFS software](ipfs-clients.md)
- [Where the status page gets its data](status-page.md)
- [Finding and warning the old peers](blockers.md)
- [Served requests, and alerts under churn](monitoring.md)
- [Starting from a volume](containers.md)
- [Caches and loops in front of a gateway](gateway-caching-and-loops.md)

## The lab and its checks

- [The scenario runner and the simulator](lab.md)
- [Faults on real nodes that share a process](fleet.md)
- [The history checker](checker.md), and [holders that are not listed](unlisted-holders.md)
- [Showing that the checker can fail](mutations.md)
- [CPU time and link queues in the simulator](simulated-capacity.md)
- [Handshakes and fsyncs in the simulator](simulated-handshakes.md)
- [One comparison driver and one load generator](one-load-generator.md)
- [One scenario on many machines](many-machines.md)
- Failing seeds: [3739](seed-3739.md), [6876](seed-6876.md), [9084](rejoin.md), and [5247](census.md)
- [Violations and failed calls in the seeded schedules](seed-survey.md)
- [Seeds that combine withdrawals with other events](withdrawal-seeds.md)
- [Independent check of the promises](promise-check.md)
- [Suspected bugs that did not show](leads.md)
- [Are the changed fault tests as strict as before?](test-changes.md)

## Measured runs

- [Figures of earlier commits](earlier-figures.md)
- [Baseline](baseline.md)
- [Comparing with go-libp2p-kad-dht](comparison.md)
- [Biases of the comparison, and the figures without them](harness-biases.md)
- [The runs of the comparison](performance-runs.md)
- [20,000 peers on one machine](one-machine.md)
- [Power loss and partitions on separate machines](separate-machines.md)
- [Recovery with production-sized stores](recovery-runs.md)
- [The harsh migration on 100 and 300 machines](hundred-machines.md)
- [The largest runs, and the projection](scale-runs.md)
- [Projecting the production network](projection.md)
- [What production would meet first](production-limits.md)
