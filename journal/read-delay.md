# Limiting writes by the delay of reads

In a write burst, a search waited for its read barrier, and the barrier for apply: leaders admitted 400 ms of apply at once.
Each node now reports how long reads wait for apply, and leaders pace writes by that. [architecture.md](../docs/architecture.md#admission) has the rules.
