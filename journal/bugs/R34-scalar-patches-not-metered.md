# R34: patches of scalars never measured the rate of changed entries

**Found by** a model reviewer of the fix of [B2](B2-burst-after-cheap-writes.md), which caused it, so no release has it.

**How it showed.** In a test of the index, a loaded checkpoint kept the initial rate of changed entries under patches of scalars. A leader charges them
to that window if the schema is wide, so the window could not follow the machine's real speed. The effect on throughput was not measured.

**Cause.** Only creates and list elements counted as changed entries.

**Fix.** Each changed field of an existing row counts too.

**Test.** `TestLoadedIndexMeasuresChangedScalars`.

**Cost.** None was measured.
