# W15: a reused idempotency key applied a different operation on the same id

**Found by** a model review of the promises, and reproduced by a model tester of known issues.

**How it showed.** Under one key, `[put a, delete a]` after `[put a]` deleted the record. So did `[delete a]` after a put that had got `VERSION_CONFLICT`.

**Cause.** An operation was compared only with an applied one at the same position.

**Fix.** A failed operation saves its fingerprint without a result, so its retry is evaluated again and any other operation is refused.
Each saved operation also says whether it was the last on its id. An operation that never reached a log, such as one that was `OVERLOADED`,
has not used its key, and neither has one that a full disk refused.

The importer relied on the bug: after a conflict it merged `--payload-columns` again under the same key. It now moves to a derived key when the cluster reports
a different, failed operation, and a resumed run follows the same sequence of keys. That error has its own text, because the importer of 0.4.0 takes the other text for success.

**Tests.** `TestReusedKeyAppliesNoOtherOperationOnAnID` and `TestMergeAfterAConflictTakesTheNextKey`.

**Cost.** A failed operation stores a result. A program that corrects a failed operation must use a new key, and the importer of 0.4.0 rejects a row whose
merge meets a concurrent edit. Shard log entry version 4, which needs every node upgraded.
