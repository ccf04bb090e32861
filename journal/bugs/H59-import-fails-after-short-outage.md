# H59: an import that started during a short outage failed

**Found by** a model tester of the fix of H39.

**How it showed.** Two of three nodes were down for the first 15 s of an import whose `--timeout` was 1m. It imported nothing if a column was
spelled `Price`, or one JSON line had an unknown key. Before the fix of H39 it had waited.

**Cause.** The failure to read the schema in the first 10 s was kept for the whole run.

**Fix.** At the first name that depends on the current schema, the import asks the metadata group again, for `--timeout`.
It continues if the fields are those of its copy, and otherwise stops with `UNAVAILABLE`.

**Test.** `TestImportConfirmsItsSchemaAfterAnOutage` fails without the fix.

**Cost.** If the group stays down, such an import fails one `--timeout` later.
