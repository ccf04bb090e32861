# W5: `recover` reused the ID of a lost field

**Found by** a model tester of the operator's tools.

**How it showed.** The survivor had values of a new field, but not its declaration. After `recover` those records were unreadable, and after the
next `index add` they had values in the new field.

**Cause.** Recovered metadata skips versions, shard IDs and purge IDs. It cannot skip field IDs, of which there are only 64.

**Fix.** Before it recovers the metadata, the recovery collects the field IDs in every survivor's unapplied log entries, and then in its records.
It declares the unknown ones as `recovered_field_ID`, without an index. The values stay readable, and no format changes. A highest ID in each
shard's state would avoid the scan, but would not cover data that an earlier release wrote. Retained changes are not scanned: they matter
only if no shard is recovered, so that cursors stay valid, and no record has the field any more.

**Test.** `TestRecoverDeclaresTheFieldsOfLostSchemaChanges` failed before the fix.

**Cost.** Each survivor reads all of its records, while the shards already serve. With 500,000 records, the metadata continued 2.6 s after the shards
(one run, on a busy VM with 32 cores). A recovery of the metadata refuses survivors that run 0.4.0.
