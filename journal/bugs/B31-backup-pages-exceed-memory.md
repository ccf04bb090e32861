# B31: a backup of records with many fields exceeded the memory limit

**Found by** a model tester of the operator's tools.

**How it showed.** `backup --concurrency 16` of records with 64 integer fields took a full 256 MiB node to 261-273 MiB, and ended with `OVERLOADED`.

**Cause.** A page was cut by its stored bytes, and reserved 768 bytes for the messages of each record. A small field takes a few bytes when stored,
and over 100 as a message and a map entry. Pages of the change feed, reads, and queries over HTTP had the same mistake.

**Fix.** `Fields.MeasureMessageOverhead` counts 160 bytes for each field beyond the fourth. Replicas cut both kinds of page by it, and responses are charged for it.
A gRPC `Read` now builds no field maps, like a gRPC query, so it needs no further charge.

The tester's three backups then succeeded, with a peak of 191 MiB. On the same node, 32 clients that read 1,000 records over HTTP for 20 s, without a delay after a refusal,
got 109 answers at a peak of 194 MiB. They had got 4 at 239 MiB. Each was one run.

**Tests.** `TestPagesOfRecordsWithManyFieldsFitInTheirReservation` and `TestHeldRecordIsChargedForItsFieldMessages` fail without the fix.

**Cost.** Pages of such records are shorter: by the formula, about 26 records of 64 fields for a backup. A replica of an earlier release still returns long pages.

**A related suspicion**, from reading: `backup` wrote to a nil map if the schema had no fields and a record had one. No cluster has such a schema, because an empty one
selects the default fields, so only a mock server showed the panic. The map is now always allocated, which `TestFirstFieldMayBeAddedDuringABackup` checks.
