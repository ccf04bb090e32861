# W54: import changed CRLF inside a quoted CSV cell to LF

**Found by** two model testers, of the clients and of import.

**How it showed.** pandas wrote CRLF inside an id, a keyword and a payload column. An import stored LF with exit status 0, and merged two
ids that differed only in that.

**Cause.** `encoding/csv` normalizes every line ending, also in quotes.

**Fix.** The library still parses. `csvLineReader` records which lines of a row ended with CRLF, and `readCells` restores those. A NumPy
array that wraps with CRLF is still recognized.

**Test.** `TestQuotedCellKeepsItsLineEndings` fails without the fix, and `TestWrappedArrayAcceptsCRLF` with only its first half.

**Cost.** If a tool converted every LF of a file, its multiline text keeps CRLF, as with Python's `csv` module: the bytes are those of a
file with CRLF in its cells. In three alternating dry runs of 500,000 rows on a busy machine, the CPU time was 1.9 to 2.0 s against 1.9 to
2.2 s before, and with CRLF in a cell of every row 2.6 to 3.5 s against 2.5 to 3.3 s.
