# H29: `decommission` waited while another node was down

**Found by** a model tester.

**How it showed.** With one of five nodes down, the decommission of another was accepted, and made no progress in 45 s.

**Cause.** A drain waited until every other replica of the shard served, and a node that is down is replaced only after `--replace-after`.

**Fix.** A drain does not wait for a voter that is down. It also replaces a destination that goes down before it votes, once the set of live nodes is stable.
A voter still leaves only after its successor has the records. A metadata group that shrinks keeps its live voters.

**Tests.** `TestDecommissionDoesNotWaitForADownNode`, `TestDecommissionReplacesADestinationThatGoesDown`. The placement simulation had demanded the wait. It now allows
exactly these cases, and that of [H28](H28-broken-link-stops-moves.md).

**Cost.** Such a shard has one serving replica of three until the new one has its index.
