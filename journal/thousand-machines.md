# The main job on 1,000 machines

## Questions for a cluster

[On 128 machines](where-the-time-goes.md) the migration finishes. Those had 4 cores each, and their links stayed open. With over 256 machines the network opens a link on demand and closes it after 30 idle seconds, and 20 peers share a single core. The only such run [collapsed](many-machines.md), and could not tell the network's faults from Wayfern's. One machine can show neither.

1. A trial on 300 one-core machines, the fewest with such links, runs the first 7 minutes of `scale-production.json` at `--scale 0.3`: the bulk writes and the first wave. What do those links and single cores cost, and what must change before the full size?
2. Does the whole scenario meet its targets on 1,000 machines? `wayfern-lab echo` measures the bare network for a minute first.
3. On the 128 machines of the earlier runs, is the p99 in the upgrade waves now within twice the calm one?
