# B28: leaders admitted keywords that a smaller voter that was down could not hold

**Found by** a model tester of the core.

**How it showed.** Two nodes had 256 MiB, and a third with 128 MiB was killed. Records with 12 distinct keywords of 250 bytes were admitted up to 25,177.
The third node had room for about 4,400, so its index stopped when it returned. With that node running, creates were refused after 4,195.
After a restart of the other two, 440,757 records without keywords were admitted, where it had room for 76,560.

**Cause.** A leader limited records by a silent voter's last report, and keywords only by serving voters. A restart lost that report. Learners limited nothing.

**Fix.** For each member that does not serve, learners included, a node computes the limits that the member will report once it has caught up.
It uses its own index, and the member's memory limit and shards in the metadata, so it needs no report. A serving learner's reported limits apply too.
This replaces the estimate of [R31](R31-down-node-keeps-record-limit.md). The same runs stopped at 4,240 and 76,560 records, and the returning node served.

**Tests.** `TestSmallerNodeHoldsTheKeywordsWrittenWhileItWasDown` fails without the fix. `TestPeerEstimateMatchesAnIndexWithAPartOfTheRecords` compares the estimate
with a real index, and `TestMemoryLimitsOfAMemberFollowTheCurrentKeywords` covers learners.

**Cost.** A smaller member that is down, or whose index is full, limits keywords until it is replaced. If it holds another part of the key space than the leader, the
estimate of shared keywords is an upper bound, so writes may be refused earlier than with that member running.
