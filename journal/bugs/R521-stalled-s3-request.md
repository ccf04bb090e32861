# R521: one stalled S3 request failed a backup

A model tester found it. The request was never retried.

**Cause.** Its timeout of two minutes exceeded the default `--timeout`, which counted from the first attempt's start.

**Fix.** The timer of [R340](R340-s3-transfer-cut.md) ends it after a third of `--timeout`, or [two minutes without a response](R662-s3-response-timeout-is-too-short.md), and retries count from the first failure. The client uses HTTP/1.1, so a retry gets another connection.

**Test.** `TestTransferIsLimitedOnlyByItsTimeWithoutProgress`.
