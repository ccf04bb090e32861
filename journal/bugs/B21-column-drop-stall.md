# B21: `index drop` stopped the index for longer than the lag bound

**Found by** a model reviewer of the builder.

**How it showed.** A 2 GiB node had 375,000 records with 64 distinct keywords each. After the drop of their list's index, a bounded search returned a write 10 s after its acknowledgment,
and the node was not ready for 6 s. The machine was overloaded.

**Cause.** All columns share one pool of keyword cells. A drop returned each of its keywords to the pool in one step, under the index's lock.

**Fix.** A drop returns one slice, and the builder the rest between batches. The statistics count those cells as free at once, so capacity and `index add` behave as before.
A write that lacks memory, and a compaction of keywords, release them first. The case now lags by 0.2 s, measured with slices of half the final size.

**Test.** `TestDropReleasesKeywordsInSlices`.

**Cost.** A write that needs the memory for something other than keyword cells still waits for all remaining slices.
