# L130: `import --resume` repeats a row that was written separately, and undoes an edit

**Found by** a model tester of the fixes of clients and import.

**How it showed.** A record's payload was a string. One row set its price to 5, and another a column of `--payload-columns`. The import applied the price, and was interrupted.
A client then put the record with the price 9 and an object as its payload. At once, `--resume` set the price to 5 again, in 3 of 3 runs.
R91's fix introduced this: commit a4f33246 applies neither row in the first run.

**Cause.** `writeBatch` writes the rows under keys of their own, but the checkpoint lists only the combined update, as unknown. The fix assumes that a resumed run rejects that update again.
If the edit has made it valid, it is sent under the batch's key, which has no saved result for that id.

**Fix.** R91's fix is undone, because a lost edit is worse than a reported rejection. The rows of one id in a batch are again applied or rejected together.

**Test.** `TestResumeRepeatsNoRowOfRejectedUpdate`, which fails with R91's fix.

**Cost.** R91 is open again.
