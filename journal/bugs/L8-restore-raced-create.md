# L8: a create that raced with a restore replaced the backup's record

**Found by** a model tester of the operator's tools.

**How it showed.** An upsert arrived between the restore's check for records and the nodes learning of the reservation. The restore
skipped that id and succeeded, without the backup's fields, embedding and payload.

**Cause.** The only check for records ran while writes were open.

**Fix.** The confirmation counts again, once every node refuses writes. If there is a record, the restore fails and releases the cluster.
The nodes confirm inside the metadata update, so a reservation that was released and taken again cannot use an earlier confirmation.

**Test.** `TestResumedRestoreIsCompleteAfterWritesAtAStaleNode` accepted a restore beside such creates. It now requires the refusal, and failed
before the fix. `TestCreateBeforeTheConfirmationFailsTheRestoreWithoutAChange` covers the window itself.

**Cost.** None measured.
