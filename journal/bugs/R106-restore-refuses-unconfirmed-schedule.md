# R106: `restore` does not set a schedule that the metadata group did not confirm (open)

**Found by** a model reviewer of the documents.

**What it narrows.** The backup's schedule is set. After a backup with three of five nodes down, `restore` refused, and asked for `--no-expiry`.

**What it prevents.** [H39](H39-backup-needs-metadata-majority.md), in which no backup was possible then, and the deletion of records by a schedule that had been cleared.

**Why both cannot hold.** The unreachable majority may have acknowledged an `expiry clear`, and no reachable node can tell.

**Test.** `r106_restore_refuses_unconfirmed_schedule.py`, which is expected to fail.
