# K10: without conditional writes, two backups to one location both succeeded

**Found by** a model tester, in the documents.

**How it showed.** On a mock S3 service that ignores or rejects `If-None-Match`, a backup that ran between another's last check and its
manifest write succeeded, and was then replaced.

**Cause.** The only protection there was a read before the write.

**Fix.** Two conditional writes of a probe object show whether the service enforces the condition. If it does not, the backups agree on one
manifest by obstruction-free consensus on plain objects. Each round is an adopt-commit object built on Lamport's splitter. Every backup then
writes the agreed manifest, and only its author succeeds.

| option | verdict |
|---|---|
| One splitter | Not built. All backups can lose it, and one that is killed in it blocks the location. |
| Read the manifest again after a delay | Not built. A write can be delayed for longer. |
| Retry the splitter's first write | Failed: the first attempt can take effect later, and two callers won in seed 328. A failed write now loses the round. |

It needs reads that reflect completed writes, and the `backup` command of 0.4.0 takes no part.

**Tests.** Two new cases of `TestCompleteBackupIsNotReplacedByAConcurrentOne`, and `TestObjectIsCreatedOnceWithoutConditionalWrites`, with 500 seeded
orders of requests, delayed writes and killed clients. No real service without conditional writes was tested.

**Cost.** Two more requests and one small object per backup on S3. Without conditional writes, six further requests and three objects, one of which is a copy of the manifest.

A [required condition or flag](../backup-exclusion.md) has since replaced this fix.
