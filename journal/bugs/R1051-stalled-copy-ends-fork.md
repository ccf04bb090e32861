# R1051: `fork` and `recover` took a stalled node for an absent one

**Found by** a model developer, in the search for the cause of the CI failure of `TestForkRunsBesideItsOriginals` (U71).

**How it showed.** The test ran while its processes got SIGSTOP at random, for up to 6 s. In 5 of 75 cases, `fork` ended with `INVALID_ARGUMENT`, and advised
to name a running copy in `--without`. The log of the CI failure is lost, so this cause of it is inferred.

**Cause.** A survivor whose process had accepted the connection, but had not answered in time, counted as absent. No client retries that code.
`recover` shares the function, and advised to list the survivor as lost.

**Fix.** Such a failure is `UNAVAILABLE`, with the same message, so the commands retry until their `--timeout`. A refused connection is still final.

**Test.** `TestForkIsRetryableWhileACopyIsStalled`.

**Cost.** If a node is missing while another process in `--join` is paused, the command reports that only at its timeout.
