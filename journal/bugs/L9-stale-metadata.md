# L9: commands acted on a partitioned node's metadata

**Found by** a model tester of the operator's tools, and one who followed up leads.

**How it showed.** About one backup in three had an isolated node's schema and a cleared expiry schedule, whose restore deleted 400 of 1,000 records.
`index add` reported an unfinished index as ready, and `import` and `--field` rejected a declared field.

**Cause.** `Status` answers from the node's own copy, so that it works without a majority, and these commands relied on it.

**Fix.** `Status` takes `linearizable`. `backup`, `restore`, `import`, `export` and `index add` set it, and `--field` does for a name that the
first answer lacks. `Init` and a purge's dry run refresh the metadata too. The response confirms the option. At an older node, which ignores it,
the Go client asks for an unknown purge, which makes that node refresh its metadata, and repeats the call.

**Test.** `TestCommandsDoNotActOnAStaleSchema` and `TestBackupHasCurrentMetadata` failed before the fix.

**Cost.** These commands need a majority of the metadata group when they start, except for those of [H39](H39-backup-needs-metadata-majority.md). Commands of earlier releases keep the bug.
