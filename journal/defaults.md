# Review of the defaults

A model that wrote none of the code reread the warnings, caveats and safety options in the docs, the commands' flags, the log
warnings, both clients and `deploy/`, and tried the default behavior on local clusters of 1 to 6 nodes. Figures are from shared
cores of an AMD EPYC VM.

## Faults fixed

Each test failed before its fix.

| fault | fix | test |
|---|---|---|
| A second `--filter` replaced the first, so a purge **matched 625 records instead of 14**. `LAGBOUND_FILTER` replaced a body's filter likewise. | Both are errors. | `TestAmbiguousArgumentsSendNothing` |
| A flag without its value took the next flag, so `import --checkpoint $UNSET --dry-run` **wrote**, and `delete --idempotency-key $UNSET --if-version=1` was unconditional. | A usage error. | The same |
| Two exports to one path shared a partial file. One exited with 0 and a **corrupt file**: 143,006 lines for 155,006 records. | The partial file is locked. | `TestConcurrentExportToOnePathIsRefused` |
| `export --overwrite` turned mode 0600 into 0644. | It copies the owner and mode before it writes. | `TestExportKeepsThePermissionsOfTheFileThatItReplaces` |
| An export destroyed an unrelated `FILE.partial`. | One without a checkpoint is refused. | `TestExportKeepsAPartialFileThatHasNoCheckpoint` |
| After an interrupted restore, `export` exited with 0 and **43,520 of 155,006 records**. | `status` has a warning, and `export` refuses. | `TestExportRefusesAPartlyRestoredCluster` |
| Ids that a spreadsheet had rounded to `1.23457E+11` **replaced each other** in a successful import. | Such a CSV id or keyword is rejected unless it is escaped. | `TestErrorsNameLineAndCause` |
| A CSV export did not escape `SEPT2` or `3:30 PM`. | It does. | `TestCSVKeepsTextAsTextInSpreadsheets` |
| A `bench` that was refused emptied its `--output`. | The file is truncated once there is a report. | `TestFailedBenchKeepsThePreviousReport` |
| `dev --nodes 1` on the data of three nodes failed only after 2 minutes. | It fails at once, and names the count. | `TestDevRefusesAMinorityOfTheStoredNodes` |
| Python: `if_version=nan` made a write **unconditional**. Infinity in a payload became `null`, a NaT field was dropped, and masked elements were stored. | They are errors. | `test_invalid_put_names_cause` |
| Python: a DataFrame as `ids` or `payloads` stored its column names. | An error. | `test_invalid_columns_write_nothing` |
| Python: a payload's integers beyond 64 bits were rounded, and one `1e999` made its whole page `UNAVAILABLE`. | Responses use the standard parser. [design-review.md](design-review.md) has the cost. | `test_large_payload_numbers_are_read` |
| Python: a password in an endpoint was ignored, and quoted in connection errors. | The endpoint is refused. | `test_password_in_endpoint_is_refused_and_not_quoted` |

## A schema change at another node

On 6 nodes, 180 indexes were added and dropped, each followed at once by requests to another node.

| request | before | after |
|---|---|---|
| `status` showed the old schema | 81 of 120 | 0 |
| A query or count on the dropped index got `UNAVAILABLE`, after up to 3 s | 19 of 90 | 0 |
| The same request was still answered, correctly | 45 of 90 | 0 |
| A put, get, count or purge had a wrong result | 0 | 0 |

The node that commits a schema change now sends it to every node, and waits up to 500 ms, before it acknowledges
(`TestSchemaChangeReachesEveryNodeBeforeUpdateReturns`). A node that missed it refreshes when a peer reports a newer state
(`TestCollectReportsFetchesAStateThatWasNotPublished`). The two were measured only together. A refresh in every `status`
was rejected, since it would wait during each metadata election.

## Found right

| subject | tried |
|---|---|
| Purges | 20 empty, mistyped, contradictory or out-of-range filters. None deleted a record. |
| Restore | A cluster with records, other dimensions or other fields is refused. One with more nodes and a further field has an identical export after an interrupted restore is repeated. |
| Backup and export | Existing files are refused. An interrupted backup cannot be restored, and a killed export resumes without duplicates. |
| Import | 114 variants of a CSV and a JSON Lines file. None was misread. CR line endings, title rows and formatted numbers are rejected. |
| Numbers | Fields beyond 2^53 stay exact. NaN in an embedding or a filter is refused. |
| Credentials | Secrets have mode 0600. No token was in a response or a debug log after malformed requests and a malformed tokens file. |
| Data directories | Mode 0700. A second `dev` on one is refused. `bench` refuses a cluster with the sample records. |
| Abandoned requests | After 600 dropped long polls, queries and partial bodies, a node had 233 goroutines instead of 231. |
| Python's retries | 13,771 conditional increments across three pauses and a kill, without an error or a repeat. |

Only read, with their existing tests: the refusal of addresses other than loopback, expiry of absent and zero fields, and the
dashboard's text and integers. Not tried: S3, a real spreadsheet, and the systemd unit.

## Fixed at the cost of compatibility

Each was documented, so CHANGELOG.md has an upgrade step.

| fault | fix | test |
|---|---|---|
| An HTTP `PUT` without a body **erased the record's contents**. | It is refused. `{}` stores an empty record. | `TestInvalidRequestsDoNotReachService` |
| `--filter` replaced the filter in a purge's body. | An error. Queries keep the precedence of flags. | `TestAmbiguousArgumentsSendNothing` |
| While a tokens file was invalid or empty, a **removed token stayed valid**. | Such a file adds nothing, but revokes. Refusing every token was rejected: one typo would stop all clients. | `TestInvalidFileStillRevokesTokens` |
| The Go client sent a **token without TLS** to any address. | It needs `Insecure`, also for the addresses in routes. | `TestTokenLeavesMachineOnlyEncrypted` |
| `expiry set price`, or a creation time, was accepted, and would **delete every record** that had a value. | A new field is refused if more than half of its positive values have passed, unless `allow_expired_majority` is set. | `TestExpiryRefusesAFieldWhoseValuesHaveMostlyPassed` |
| `init --replicas 3` exited with 0 on a cluster with **one replica**. | An explicit replica count or lag bound that differs is refused. | `TestRepeatedInitComparesExplicitOptions` |

For expiry, three other rules were rejected without being built. A lower limit on values misses a creation time. Counting at the first due
time refuses a daily purge of records that live for an hour. A limit of 90% needs no option for the fault test's backlog of 75%, but
accepts a field such as a start time, of which a part lies ahead.

The check in `init` alone broke `dev` with another `--nodes`, and `restore` into a cluster with another lag bound, since both
send derived defaults as explicit values. Each now repeats a refused call without that value.

## The state of a restore

`export` recognized an unfinished restore by the text of a warning, and now reads `restoring_backup_id`. `restore` probed for a sealed
shard with an impossible record count, which a Python program did not know to do. `BeginRestore` now completes such a restore itself, and
returns `done` and `resumed` (`TestBeginRestoreCompletesAnInterruptedFinish`). A 0.2.0 node does not, so there that one case needs the 0.2.0 command.
A first `BeginRestore` still publishes the state twice: taking that out of `Update` would only move a call into `FinishRestore`.

## Left

Each is documented, and a working program may depend on it.

- An import replaces whole records however few columns it has.
- Python stores NaN in a payload as `null`, since pandas marks missing values with it.
- `expiry set` accepts any indexed int64 field that has no values yet, even `price`.
- Queries see part of the data during a restore.
