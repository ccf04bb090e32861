# R60: nodes of earlier releases ignored new fields of `Init`

**Found by** a review of the fix of [H94](H94-backup-of-a-grown-cluster.md).

**How it showed.** Over gRPC, 0.3.0 and 0.4.0 accepted an `Init` with `unindexed_fields` or `expected_record_counts`, and applied neither.

**Cause.** They discard unknown protobuf fields, as in L14.

**Fix.** The Go client adds the key `$requires_release_0.5.0` to the schema's fields, which those releases refuse as a name. Other gRPC clients can add it.
After that refusal, `restore` says so, repeats the call without both fields, and drops the indexes afterwards.
Interrupted restores of 40,000 records into 0.3.0, 0.4.0 and a mixed cluster then finished with equal records and the expiry schedule, in one run each.

**Test.** `TestInitBeforeAnUpgradeRefusesNewFields`, on an earlier binary, fails without the fix.

**Cost.** One more call at such a node. As before, a restore into one keeps every index if it is killed between `Init` and the drops.
