# R15: changes expired while their shard was unavailable

**Found by** a model tester who ran soak tests.

**How it showed.** After a shard's majority was paused for 16 minutes, a consumer that had never stopped polling got `CURSOR_EXPIRED`.

**Cause.** Changes aged while nobody could read them: on the running replica during the outage, and on the paused ones at once when they resumed.

**Fix.** A replica that fails its read barriers expires no change by age. That continues for as long as the outage lasted, up to `--change-retention`.
A pause of the process does not age changes. The limits on size and free space still apply.

**Tests.** `TestChangesDoNotExpireWhileTheirShardIsUnavailable` and `TestChangesOutlastAnOutageOrAPause`.

**Cost.** Changes stay on disk longer around an outage, within `--change-retention-size`.
