# H185: the Python client restarts an upload on a link that all endpoints share

**Found by** a model tester of the fix of [H175](H175-python-stays-on-slow-endpoint.md), which introduced it.

**How it showed.** The client's link to all three endpoints had 500 kbit/s for 22 s, and then 1,300 kbit/s. A write of 1,000 puts of 2 kB failed with `OutcomeUnknownError`
after 30 s, in 5 of 5 runs. It succeeded in 27 to 28 s with commit f8757548, or with one endpoint (five runs each). At constant rates of 575 to 680 kbit/s, both commits succeeded.

**Cause.** `_split_body` ends an upload whose average rate would miss the deadline, if another endpoint is healthy. On a shared link, the next attempt is no faster,
and must send the same bytes again. A later rise of the rate then no longer suffices.
