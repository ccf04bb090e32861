# H1001: the loss of a zone stops a metadata group of four voters

**Status:** fixed. **Found by** the model developer who fixed [R966](R966-learner-waits-for-a-dead-partner.md).

**How it showed.** The fifth node was down until the fourth voted. The zone with two voters then failed, and schema changes failed although the fifth node had returned.

**Cause.** A learner waits only 10 s for the second one of a growth from three to five voters.

**Fix.** The placement undoes a growth that a down node would stop at four voters of which one zone has two. The target has three voters again until five nodes are live.
The other new node is then no voter in the target, so it is ready, and R966 does not return. If it has been promoted already, one voter of that zone is demoted.

An unbounded wait in the Raft leader was rejected, because readiness, `status` and the repair would each need an exception for the waiting learner.

**Test.** `TestMetadataGroupReturnsToThreeVotersWhileItsFifthNodeIsDown`. In three runs of the former script, the group never had four voters, the fourth node was ready, and the schema change succeeded. It failed on the earlier build.
