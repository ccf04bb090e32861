# R40: a divided write had an unknown outcome in a healthy cluster

**Found by** a model tester of the capacity fixes.

**How it showed.** On 32 shards at three quarters of their capacity, a batch of 300 records with full lists got `OUTCOME_UNKNOWN` after 6 s.

**Cause.** Since [K44](K44-existing-keywords-refused-as-new.md), a leader proposed all parts within one call, one shard after another, and outlasted the call's 5 s. No release has it.

**Fix.** A call applies the first part on each shard and defers the rest, which the coordinator sends again. The batch then took 2 s. This also removes the limit of 32 parts.

**Tests.** `TestLeaderDefersAllButTheFirstPartOfAWriteWithManyKeywords`, `TestFirstPartSeparatesOperationsThatCannotFit`.

**Cost.** The rest is sent again for each part. A batch of large records on a nearly full node may take a report interval for each record.
While a node runs 0.3.0, whose coordinator does not send deferred operations again, no write is divided for its keywords.
