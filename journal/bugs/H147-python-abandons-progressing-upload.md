# H147: the Python client abandons an upload that is making progress

**Found by** a model tester of clients.

**How it showed.** Over 3 to 5 Mbit/s, a write of 8 MB to idle nodes failed with `OutcomeUnknownError`. With `attempt_timeout=30` it succeeded. At 10 Mbit/s it took 24 s instead of 7.
The README applies `attempt_timeout` only to an endpoint that is silent.

**Cause.** A socket's timeout limits the whole of `sendall`, and then the wait while the kernel sends its buffer. Four requests of 2 MiB share the link, so each is abandoned after 3, 6 and 12 s,
and sent again from its start.

**Fix.** A body is sent in chunks of 64 KiB, each with the socket's timeout, until the call's `timeout`. `TCP_NOTSENT_LOWAT` keeps the kernel's unsent bytes near one chunk.
With only that, a new client still failed, because a node refuses its first writes after their upload, for lack of a clock reading. An empty write now gets that reading before an endpoint's first large write.

**Test.** `test_upload_with_progress_outlasts_attempt_timeout` and `test_first_large_write_is_uploaded_once`. Both fail without the fix.

**Cost.** One more request for each endpoint. On loopback, with 4 shared cores, a write of 80 MB took a median of 2.2 s (1.5 to 2.4) instead of 1.9 s (1.6 to 2.4), in 9 runs each.
Progress behind a proxy that buffers the whole request stays invisible to the client.

**After a restart.** `has_probed_clock` stayed set when a node restarted with a new clock, so 8 MB at 4 Mbit/s failed again. Each new connection now clears it, which costs one empty write
before the next large one. `test_large_write_is_uploaded_once_after_restart` fails without that. Behind a proxy that keeps its connections open, a new clock still costs a second upload.
