# H167: `verify` fails at a healthy node if the first voter has broken links (open)

**Found by** a model tester of the fix of [H138](bug-H138-verify-at-many-nodes.md).

**How it showed.** Six nodes formed two copysets. One voter of the first shard could not reach the other copyset, with which it shares no shard.
Writes succeeded, and every replica reached its leader. At a node that reached all others, `verify` returned `UNAVAILABLE` after 15 s, and named a healthy node:
`shard 2: node n3, the last known leader, does not respond`. That happened in 4 of 4 runs, and in none of 2 before that fix. With only one broken link, `verify` succeeded.

**Cause.** `forwardVerification` returns the error of the first voter that answers, and tries no other node. So every call depends on that voter's links.
