# R662: a backup failed behind a proxy that buffers uploads

**Found by** a model tester. No release has it.

**How it showed.** A mock of S3 read each part at once and responded after 30 s. Every attempt was canceled after 20 s, and the backup failed.
It also failed if the very first response took 8 s. Release 0.6.0 succeeded in both cases.

**Cause.** The timer of [R340](R340-s3-transfer-cut.md) took the wait for a response for a stall, although a proxy may be forwarding the object.

**Fix.** After a request is written, the timer allows the two minutes that 0.6.0 allowed for the whole request.

**Test.** `TestLateResponseIsAcceptedAndMissingOneIsRetried`.

**Cost.** A request whose response never comes is retried after two minutes instead of 20 s.
