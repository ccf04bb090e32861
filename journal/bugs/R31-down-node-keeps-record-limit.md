# R31: the last report of a down node kept refusing creates

**Found by** a model tester of the core.

**How it showed.** Keywords had lowered the capacity to a quarter. A node was killed and a purge freed the memory, but creates failed at the former limit.

**Cause.** A leader kept a silent voter's last limit, which reflected keywords that had since been deleted.

**Fix.** A silent node with as much memory for the shard as the leader has at least the leader's limit. A smaller one gains the rows that fit in the deleted keywords.

**Tests.** `TestMemoryLimitsOfAMemberFollowTheCurrentKeywords`, since [B28](B28-keywords-beyond-a-down-voter.md) replaced this estimate.

**Cost.** None. A smaller silent node gains nothing from the columns of a dropped index, or if it runs an earlier release.

**Review.** A model tester who did not write the replacement found it as strict. It has each of the five former cases, and fails under each of six mutations of the estimate,
one of which restores this bug. Its stub did not check the record count and row ratio that it received, and now does.
