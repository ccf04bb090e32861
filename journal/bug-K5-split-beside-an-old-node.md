# K5: a split while a node runs 0.3.0 (open)

**Found by** a model tester, in [the entry on skipped splits](skipped-splits.md). It has not been reproduced on a mixed cluster, so it has no script.

**Cause.** A replica of 0.3.0 can discard a split entry that it has acknowledged, and ignores the probe for a missing child.

**Attempt.** The planner started no split while a node of 0.3.0 was live. The tests of `placement` passed, and those of `cluster` timed out, probably
because their nodes record no entry version and so never split. The change was withdrawn unfinished.

It could only narrow the fault: while a node of 0.3.0 leads the metadata group, that node decides on splits.
