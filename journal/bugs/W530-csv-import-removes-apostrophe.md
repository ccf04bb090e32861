# W530: import removed an apostrophe from CSV that other programs wrote

**Found by** a model tester.

**How it showed.** PostgreSQL's `'07` was stored as `07`, with exit status 0.

**Cause.** The escapes of `export` were removed from every CSV file.

**Fix.** They are removed only from a file with the byte order mark and header of an export, which is checked again for each concatenated file. Elsewhere a cell with two readings is rejected, unless `--apostrophes` chooses one.

**Test.** `TestApostropheOfAnotherProgramIsKeptOrRejected`.

**Cost.** Escapes written by hand, such as `'77.0`, and exports saved with another header need `--apostrophes escape`.
