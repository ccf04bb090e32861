# L89: one cell without digits hides a later header

**Found by** a model tester of import and the Python client.

**How it showed.** Two files with `stock,2024,ID` and integer ids were appended to one with `id,price,seller`. The row `7,9,1002` overwrote
record 7, with exit status 0. One such file stops the import, unless its first 100 rows have a `Total` row or an empty id, or the first file
has no rows.

**Cause.** `hasMovedIDs` requires every cell below `ID` to resemble an id. `peekRows` ends only at the current header, so the repeated `ID`
counts as a cell without digits. The imported rows then add their shapes, which hides the second header too.

**Fix.** None. `hasMovedIDs` also stopped valid files, so it was removed, and this is again a case of
[L70](L70-header-with-unknown-columns.md), which is open and records the attempt.

**Test.** `l70_header_with_numeric_name.py` is the expected failure.

**Cost.** The one appended file that the check did find is missed again.
