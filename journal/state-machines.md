# Callbacks on a host, rather than returned actions

Problem: the same protocol code has to run on sockets and in a seeded simulator.

| Option | For | Against |
|---|---|---|
| Events in, a list of actions out, as in etcd's Raft | nothing is injected | Every multi-step exchange (walk, bisection, copy from 30 sources) needs request ids and a table of continuations. That is the bulk of this protocol. |
| Goroutines under `testing/synctest` | straight-line code | The scheduler and `select` are not seeded, so a failing run cannot be replayed. |
| **Callbacks on an injected `host.Host`** | one thread, one seed, closures carry the continuation | Nesting; and a callback that blocks stalls the peer. |

Disk and signature work goes through `Offload(work, done)`. The virtual host runs `work` at a random moment and `done` at a later one, so the races between a store operation and a view change are in the simulator too. That is why a read or a write takes a snapshot of the membership before it starts and checks it afterwards.

# One encoding function per type

Each type has one `Code` method that both encodes and decodes. Protobuf was the alternative: it needs a generator in the build, and signed values need a canonical form that it does not promise. The layouts here are a few lines each, and every length has a limit at the place where it is read.

# One reconciliation for five jobs

First announce, renewal, repair, catch-up and handoff all move records between two peers, so they are one `Session` with switches for pull, push and "ask for coverage".

- Ranges are split by count, not by key prefix. Prefix splitting never ends on a key with 30,000 providers, and wastes rounds on clustered keys.
- The first digests were computed by scanning. `range-summaries.md` says why and how they are now cached.
- A joiner pulls from one source at a time until one yields nothing, and tells others not to push meanwhile. Otherwise it would download each record up to 20 times.
