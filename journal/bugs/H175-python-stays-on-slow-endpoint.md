# H175: a slow link to one endpoint fails a write of the Python client

**Found by** a model tester of the fixes of clients and import.

**How it showed.** The link to one of three endpoints had 520 kbit/s. Of 3,000 puts of 2 kB, 1,000 failed with `OutcomeUnknownError` after 30 s, in 4 of 4 runs, and in one at 480 kbit/s.
At 560 to 900 kbit/s the call took 31 to 19 s, and at 400 kbit/s it failed over. H147's fix introduced this: commit a4f33246 finishes in 4 s.

**Cause.** An upload continues until the call's `timeout` while each chunk of 64 KiB is accepted within `attempt_timeout`. It does so even if other endpoints are untried,
and its rate is too low to finish in time.

**Fix.** If another endpoint is healthy, an upload outlasts `attempt_timeout` only while its average rate suffices to finish before the call's `timeout`. The last healthy endpoint gets all the remaining time.

**Test.** `test_upload_that_would_miss_timeout_fails_over`, which fails without the fix. In 12 runs at 480 to 580 kbit/s, all 3,000 puts succeeded, in 6 to 31 s.

**Cost.** Not measured. A slow upload that can finish in time stays on its endpoint, although another may be faster. Near that rate, the failover comes late.
