# R58: after a retry, `recover` omitted shards that had lost writes

**Found by** a model tester of [H96](H96-recover-skips-a-moved-shard.md).

**How it showed.** The dry run listed two shards. `--accept-data-loss` recovered both, but listed only one, and 69 acknowledged writes were lost.
With a survivor that crashed once during the command, it listed none of three shards, and printed `Recovered`.

**Cause.** The client retries an interrupted request. A response lists only the groups that its own attempt has recovered.

**Fix.** The command starts with a dry run, and adds its groups to the output. The response of the API still describes one attempt, and the dry run remains the complete list.

**Test.** `TestRecoverListsTheShardsOfAnInterruptedAttempt` failed before the fix. The crash on processes then listed all three shards.

**Cost.** One more inspection of the survivors. A refusal therefore takes twice as long.
