# T7: the simulation's commit check skipped a leader, and failed a correct run

**Found by** a model developer, on a commit whose schedule made `TestSeeds/43` fail every time:
"a replica of group 0 is in term 8498831608, and has the commit index 37 of term 8498831609".

**Cause.** The checker was wrong. It learns from leaders which term committed an index, and ignores a node that returns on a disk that a recovery has given up.
That exemption lasted until the whole cluster was repaired. In this run n1 had set its data aside, joined with a new identity, and led group 0.
A trace showed that it committed index 37 in term 8498831608 while exempt, and that all three replicas applied it in that term.
The checker attributed the index to the next leader's term, and then rejected n1's correct status after a restart.

A first guess was a crash between storing a commit and `publishStatus`. The trace rules it out: n1 published the commit before the crash.

**Fix.** The exemption belongs to the node ID that the recovery gave up. The comparison is unchanged, and now also covers that node's new replicas.

**Test.** Seed 43 on the failing commit. Edits change a seed's schedule, so it is no lasting regression test.
The planted violation made n1's new replica report a term that was one too low at commit index 31.

| | without the planted violation | with it |
|---|---|---|
| Before | fails at index 37 | misses it, and fails at index 37 |
| After | passes | fails at index 31 |

**Cost.** None in the product.

**Review.** A model tester who did not write the change found the check at least as strict. The exemption starts and ends at the same
points as before, and now also needs the old node ID, so every call that was checked still is. No comparison, limit, workload or seed changed.
A new ID counts from the node's `started` log line, so its calls before that line stay exempt. Seeds 40 to 47 passed. The planted violation was not repeated.
