# Where the time of the main job goes

## The question for a cluster

On one 32-core machine, `scale.json` answers 34% of its lookups on the disk and 99.96% on tmpfs (`f01beafe`, one run each). That scenario has a hundredth of the main job's ids, and 1,800 servers share its one disk. It cannot say what limits `scale-production.json`, whose 60 million ids need about 600 GB of memory with a process for each peer, and several hundred cores. So: with a disk for every 14 servers, which resource limits each phase, and does the migration finish?

By estimate, the bulk writes need 200 cores and the first wave of upgrades up to 600, so the run uses 128 machines of 4 cores and one for the coordinators.
