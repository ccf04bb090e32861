# H57: `restore` never started while one node's syncs took 700 ms

**Found by** a model tester of the operator's tools.

**How it showed.** `restore` failed for 60 s because a ready node had not confirmed it.

**Cause.** Each attempt committed a new reservation, waited 500 ms for every node to store it, and released it.

**Fix.** The confirmation may take the rest of the 10 s of a reservation. The check before the reservation keeps its 500 ms.

**Tests.** `TestRestoreWaitsForANodeWithASlowDisk`.

**Cost.** A node that stops responding between the check and the confirmation blocks clients, and metadata updates at the coordinating node, for up to 10 s.
