# First providers first

## The problem

In `peak-faults.json`, every lookup asked all 20 replicas, or was refused whole. So an overload failed as many lookups of stored content as of absent content, although the first need 1 read for a provider and 11 to settle it. `simulated-peak.json` reproduces it at a twentieth of the size.

## The design

[The manual](../docs/overload.md#first-providers-go-first) has the rules. Simulated, at twice the capacity, stored content went from 42% found to over 99%.
