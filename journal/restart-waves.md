# Lookups and catch-up in waves of restarts

**Problem.** In the first wave of the [fifth full-size run](where-the-time-goes.md), absent lookups took 112/3,897 ms (p50/p99), against 19/129 in calm. The target is twice the calm p99. Catch-up moved 82 GB, and half of the wave's servers were ready only after 173 s.
