# H167: `verify` fails at a healthy node if the first voter has broken links

**Found by** a model tester of the fix of [H138](H138-verify-at-many-nodes.md).

**How it showed.** Six nodes formed two copysets. One voter of the first shard could not reach the other copyset, with which it shares no shard.
Writes succeeded, and every replica reached its leader. At a node that reached all others, `verify` returned `UNAVAILABLE` after 15 s, and named a healthy node:
`shard 2: node n3, the last known leader, does not respond`. That happened in 4 of 4 runs, and in none of 2 before that fix. With only one broken link, `verify` succeeded.

**Cause.** `forwardVerification` returned the error of the first voter that answered, and tried no other node. So every call depended on that voter's links.

**Fix.** After the voter's error, the caller makes one attempt itself. If that fails for another reason, the error gives both.
It does not repeat the voter's 15 s of retries, which would double the time until a stopped node is named.

**Test.** `TestVerifySucceedsIfOnlyTheFirstVoterCannotReachAShard` failed without the fix. The script passes.

**Cost.** A failing call makes one more attempt. With each of three nodes killed or paused in turn, `verify` named it after 15.5 to 21.9 s (nine runs).

**Limit.** While those links are broken, the result comes only after the voter's 15 s. The callers' own attempts are not coordinated,
so calls at more than eight nodes may then evict each other's snapshots, as in H138 (inferred, not run).
