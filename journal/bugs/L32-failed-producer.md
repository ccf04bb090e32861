# L32: after the producer of a piped import failed, `--resume` applied every row again

**Found by** a model tester of clients.

**How it showed.** In `lagbound export | lagbound import - --checkpoint FILE --resume`, the export was killed. The repeated pipeline undid
100 of 100 edits and 100 of 100 deletes that other clients had made in between.

**Cause.** The import took the end of a stream for the end of the job, exited with 0, and removed its checkpoint.

**Fix.** The checkpoint of a stream stays. A resumed run ends its batches where the checkpoint's did, so it recognizes a prefix that stops inside a batch.
A producer usually dies inside a line, which leaves an invalid row or, in CSV, a shorter value. A last row without a line feed is therefore a batch of its own,
and a resumed run sends it again only if it differs. A complete checkpoint now belongs to any stream with the same first row, instead of the same first batch,
so a retry that ends earlier or differs later is refused, and does not start over.

**What remains.** A stream whose first row differs is a new import. Nothing tells it from the next job of a script that always passes `--resume`.

**Test.** `TestResumeAfterAFailedProducerUndoesNoEdit`.

**Cost.** A script that pipes successive jobs with one `--checkpoint` and `--resume` must remove the file after each success, if two jobs can start with the same row.
