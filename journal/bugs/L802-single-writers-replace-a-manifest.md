# L802: two backups with `--single-writer` both succeeded (U6)

**Found by** a model's reading of the journal.

**How it showed.** A backup that ran between another's last check and its manifest write succeeded, and was then replaced. That happened on a service with conditional writes too.

**Cause.** The flag turned the manifest's write into a plain one.

**Fix.** With the flag, the manifest's write probes the service, and uses the condition if that is enforced. Otherwise the backups agree on one manifest by the
[consensus of 0.5.0](K10-backups-without-conditional-writes.md). That was [removed](../backup-exclusion.md) for two reasons, which no longer apply:

- It relied silently on reads that reflect completed writes. The flag is still required for such a service, so the consensus only protects a user whose promise is wrong.
- Its objects brought a deleted manifest back. The winner now empties them, and each caller reads the manifest after its decision, because it may have seen an emptied round.

**What no client can fix.** If a service has no conditional write and its reads may miss completed writes, each of two backups can receive exactly the responses that it would get alone. Each must then succeed.

**Tests.** `TestSingleWritersDoNotReplaceEachOther`, and `TestObjectIsCreatedOnceWithoutConditionalWrites` with 500 seeded orders of requests, delayed writes and killed clients. Both use mocks.

**Cost.** With the flag, one or two more requests and one small object for each backup. Without conditional writes, ten further requests and four objects.
