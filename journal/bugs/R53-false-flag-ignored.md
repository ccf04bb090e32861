# R53: a flag that was false did not override the body

**Found by** a model tester of the clients.

**How it showed.** `patch m1 '{"upsert": true}' --upsert=false` created the record.

**Cause.** A boolean flag could not tell false from absent. `--allow-partial`, `--exact`, `--with-embedding`, `--descending` and `--dry-run` had the same type.

**Fix.** They are optional values. A purge is refused if `LAGBOUND_DRY_RUN` is set and the body's dry run would be disabled,
so that a forgotten variable deletes nothing. An empty text flag, such as `--cursor ""`, still counts as absent.

**Tests.** `TestArgumentsBecomeRequests` fails without the fix. `TestEnvironmentDoesNotDisableTheDryRunOfABody` covers the refusal.

**Cost.** `--dry-run=false` with `"dry_run": true` in the body now deletes.
