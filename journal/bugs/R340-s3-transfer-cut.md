# R340: a backup to S3 could not finish over a slow link

A model tester found it. At 4 Mbit/s, every upload was canceled after two minutes while it advanced.

**Cause.** A request had a fixed timeout, which included its body.

**Fix.** `stallTimer` cancels a request only after a time without progress. The script's backup ends after 146 s without a repeated upload.

**Cost.** Buffers hide the end of an upload, so its timeout grows by the time that it has run, and a late stall is noticed later.

**Test.** `TestTransferIsLimitedOnlyByItsTimeWithoutProgress`.
