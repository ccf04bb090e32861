# R200: eight seconds of S3 throttling ended a backup

**Cause.** A request had six attempts in 6.2 s, credentials were read once, and a repeat started over.

**Fix.** Requests are retried with jitter until `--timeout`, once the service has responded at all. `--s3-credentials-command` renews credentials.
`checkpoint.json` lists the copied key ranges, and `--resume` copies their complement, so a split in between does not matter.

**Options.** Resuming by default lost: a nightly job that reuses a location would then complete last week's attempt, and report success without
this week's writes. Resuming inside a shard lost too, because its snapshot is released after a minute. The AWS SDK's default credential chain
would contact an instance's metadata service unasked, and add its clients to every node's executable. A command covers all of its sources.

**Test.** `TestThrottlingIsRetriedUntilTheTimeout`, `TestExpiredCredentialsAreRenewedByTheCommand` and `TestResumedBackupCopiesOnlyTheRemainingRangesOfSplitShards`.
