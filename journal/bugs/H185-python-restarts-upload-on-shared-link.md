# H185: the Python client restarts an upload on a link that all endpoints share

**Found by** a model tester of the fix of [H175](H175-python-stays-on-slow-endpoint.md), which introduced it.

**How it showed.** The client's link to all three endpoints had 500 kbit/s for 22 s, and then 1,300 kbit/s. A write of 1,000 puts of 2 kB failed with `OutcomeUnknownError`
after 30 s, in 5 of 5 runs. It succeeded in 27 to 28 s with commit f8757548, or with one endpoint (five runs each). At constant rates of 575 to 680 kbit/s, both commits succeeded.

**Cause.** `_split_body` ends an upload whose average rate would miss the deadline, if another endpoint is healthy. On a shared link, the next attempt is no faster,
and must send the same bytes again. A later rise of the rate then no longer suffices.

**Fix.** Before it gives up, the upload probes up to two other endpoints with an empty write that is padded to 1/32 of its size, and allows each 1/32 of the remaining time.
It moves only if one is that fast. On a shared link none can be, because the link is too slow even for the rest of the upload. The write now succeeds in 28 s.

**Cost.** Failed probes take an upload about 1/16 of its remaining time, once. An endpoint whose round trips exceed the probe's timeout, which is 0.8 s by default, counts as slow.

**Test.** `test_upload_stays_if_no_endpoint_is_faster`.
