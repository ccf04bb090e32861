# L642: `backup --resume` continued an abandoned backup

A model tester found it. A new run failed before its first shard, and its resume kept two thirds of the records from an older run.

**Cause.** A run first wrote its checkpoint after a shard, so the older one stayed valid until then.

**Fix.** A run without `--resume` empties and deletes the checkpoint before it contacts the cluster. A run that cannot reach the storage at all leaves no trace,
so a resume also prints the time from which it holds every write.

**Test.** `TestResumeDoesNotContinueAnAttemptThatALaterOneReplaced`.
