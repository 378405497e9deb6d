# One comparison driver and one load generator

**Problem.** `lab/compare` and `lab/compare/stages` each started a fleet, warmed up kad-dht, judged lookups, computed percentiles and printed a report. The runner, the stages, the gateway benchmark and the probe each had their own arrival process and choice of content. There were three rules for a wrong answer.

**Now.** `lab/openloop` has the schedules, the mix of content and the rule, which is the union of the three: `FOUND` without a provider, or with one twice, is wrong everywhere. `lab/compare` has one driver, whose load is the stages or a replay.

| Option | Result |
|---|---|
| Express stages as a timeline | Not built. A stage lasts as long as its work, which differs between the systems, and the runner has fixed times. |
| Express timed scenarios as stages | Not built. They would lose the checker, churn and `--simulate`. So the runner still drives Wayfern through a timed scenario. |
| Have the runner drive kad-dht as a `world.World` | Not built. The runner's draws depend on the order in which announces end, so the systems would get different lookups. |
| One driver with two kinds of load | Chosen. |

**Wrong guess: that this would shrink the lab.** It grew by about 70 lines of 22,400. The copies were loops of 10 to 25 lines, and the shared package has 183 with its comments. The rest of the two engines measures different things. The largest parts are the checker, the comparison, the runner and the fleet, with about 3,000 lines each; only dropping measurements would cut them.

**Checks.**

- The simulated histories of `smoke.json` and of seeds 1 to 8 are the same bytes before and after.
- A recording of `lookup-small.json` from before replays, with the same rows, and the same figures for Wayfern and the floor.
- Seven stages of `announce-small.json` give the same 76 figure names. Stages draw other lookups for a seed than before, from the same distribution.
- The gateway benchmark's popularity is now the runner's continuous Zipf with an offset, and its percentiles are the checker's nearest rank.

**A second pass.** A search for repeated runs of 5 lines, and one for unreachable functions, found nothing in the lab outside its tests. Reading found two trackers of holds, two rules for the idle baseline, three encodings of a missing number and a hand-written heap. Each now exists once, which saves under 20 lines; the simulated report of `lookup-small.json` is the same bytes. 22 scenarios repeated one table of regions, which is now the name `"worldwide"`.

The timed comparison's cost per lookup overlaps the stage `upkeep`, and `lab/probe` overlaps `run --hosts`. Both stay: the first is the only cost under churn, and the second the only check of the released binaries on separate machines.
