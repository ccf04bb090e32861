# W56: the index of an appended TSV file became part of each id

**Found by** a model tester of the fixes of W55 and W85. Commit 1089ade7 has it too.

**How it showed.** A TSV file with an unnamed column and `id` was appended to a file with only `id`. Import created the id `0\tm2`, and exited with 0.
With the unnamed column last, it created `m2\tnote`. A later header with other columns should stop the import, as it does with commas.

**Cause.** The first header selects the comma. The parser or `trimCells` removes the tab of the later header before `isHeader` sees it, so it equals the first.
A quoted header with another delimiter, such as `"";"id"`, was only rejected as a syntax error, with the same effect.

**Fix.** A later header of one cell stops the import if its line has a tab. A line with a syntax error, and only other delimiters, is tested as a header.

**Test.** `TestUnnamedColumnBelowASingleColumnIsNoPartOfAnID`.

**Cost.** A repeated header `id` with a stray tab now stops the import. Rows that parse take no other path.
