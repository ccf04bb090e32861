# L523: a delayed purge request started again after its retry was done

**Found by** a model tester.

**How it showed.** A proxy held the first attempt of `POST /v1/purges`. The client repeated it with the same key, waited for the purge, and wrote 200 matching records.
The late attempt then deleted them all. Updates had the same fault.

**Cause.** A job's request got a random ID in the metadata's request history, because a repeat had no way to learn the first job's ID.

**Fix.** The request's ID comes from its key and body, as for every other administrative request, and the job stores it. A repeat returns that job, and skips the
check of `max_count`, which later writes could fail. Both clients now retry these requests, [once the upgrade is finalized](W900-retried-job-starts-twice-during-an-upgrade.md).

Release 0.6.0 keeps the request history and drops the job's copy of the ID. That needs no gate: the repeat then starts nothing, and is `NOT_FOUND`.

The history holds 256 job requests. [L804](L804-administrative-retry-outlasts-the-history.md) covers an attempt that arrives after 256 later jobs.

**Test.** `TestAttemptsWithOneKeyStartOneJob`, and `test_lost_response_starts_one_purge` in Python.

**Cost.** A program that sends one constant key for different runs of the same purge must use a new key for each.
