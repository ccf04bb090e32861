# Online index changes

## Problem

A new column must be filled for existing rows while the replica serves, and no query may see it half filled.

## Backfill

| option | verdict |
|---|---|
| Reset the feeds and reconcile | Not built. Every replica would leave service at the same time. |
| Reconcile while the feeds stay ready | Not built. It creates and deletes rows ahead of the watermark, and compares embeddings for nothing. |
| Update only the rows whose version matches their record | Chosen. |

A row that is behind its record has a change waiting in the log, and every change holds all fields. So the pass
skips it, and the field is complete once the watermarks reach the sequences at the end of the pass. Rows keep only the
low byte of a version. A false match gives a row the values of a pending change early, which replay then repeats.

The checkpoint holds the pending fields and the pass's cursor. Without them, a loaded index would show a half-filled
column as complete.

## Who decides that an index is ready

Each node does, for itself, and checks before and after each scan. The state in the metadata only produces the
clear error and the progress. A node that was down during the change therefore cannot answer in part.

## Stale schemas

Records decode without a schema, and responses used to leave out unknown field IDs. With online changes that is a wrong answer,
and a client that reads and then puts would lose the value. Checking the schema's version on every request would put the
metadata group on the data path. Instead, only the errors that a newer schema could change cause a refresh and one repetition.

## Expiry

The next due time changes in the same compare-and-swap that creates the purge, which makes it happen once.
Values of 0 or less never expire, because 0 commonly means "no expiry" and a wrong guess would delete data.

## Measurements

Four cores of a shared AMD EPYC VM for three nodes, each with all 460,030 records. Times are those of `lagbound index add`.

| field | time |
|---|---|
| `price`, int64, again after a drop | 3.1, 4.0, 3.0 s |
| `seller`, keyword, again after a drop | 3.9, 4.0, 3.1 s |
| a new field during `bench --rate 3000`, one run | 2.7 s; the run had no refusals or violations, and a highest index lag of 33 ms |
