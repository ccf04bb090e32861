# B18: after a restart with a much lower limit, the directory exceeded it

**Found by** a model reviewer of the store.

**How it showed.** A node with 5,000,000 records restarted with 128 MiB. It took 100 s to open its store, and peaked at 144 MiB.
With 2,480,568 records it stayed within limits of 128, 208, 224 and 256 MiB, but by as little as 4 MiB.

**Cause.** The directory cannot refuse an insert, so its pages beyond its budget went on the Go heap, without a bound. The index still filled all of its own budget.

**Fix.** If the directory exceeds its budget at a start, the node reserves its size in the index's budget, up to seven eighths, until deletes have shrunk it.
If it also exceeds half of the Go runtime's memory beyond that, the node refuses to start and names the cause. It checks the size of the directory's checkpoint first, and the count after the replay.
The case above now ends with that error. With 256 MiB it peaks at 191 MiB, reports a full index and accepts deletes.

**Test.** `TestDirectoryBeyondItsBudgetTakesIndexMemoryOrIsRefused`.

**Cost.** Above 2,437,939 records (2,365,849 in a build with cgo), a 128 MiB node no longer starts, although 2,480,568 had stayed within that limit. An index that fitted only beside an uncounted directory is now full.
