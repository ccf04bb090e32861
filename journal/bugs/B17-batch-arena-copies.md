# B17: a batch held five copies of its bytes

**Found by** `TestAbruptChangesOfTheWorkload`, in one of 80 seeds.

**How it showed.** One of three 128 MiB nodes with 4,096 dimensions peaked at 129 MiB, in a run with 16 writers of 2 MiB requests. The machine was overloaded,
and the nodes were the test's executable. Two repeats peaked at 111 and 114 MiB.

**Cause.** In a heap profile of a repeat, the largest item was `store.Batch`, with 17.6 of 40 MB. Its writes point into an arena that grew by `append`, in steps
of a quarter, so every smaller copy stayed alive. The memory plan allows 3 MiB for a transaction. The state machine's arena of fields grew in the same way.
The profile is not from the failing run, so other causes are not excluded: the live heap also rose by up to 20 MB during one collection.

**Fix.** A full arena of a batch is replaced without a copy. The arena of fields doubles.

**Test.** `TestTransactionHoldsFewCopiesOfItsPayloads`: 1 MB of payloads held 5.2 MB before the fix, and 2.1 MB after it.

**Cost.** None was measured.
