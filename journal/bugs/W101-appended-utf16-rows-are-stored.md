# W101: UTF-16 rows in a UTF-8 CSV file were stored with NUL bytes

**Found by** a model tester of clients.

**How it showed.** Rows in UTF-16 were appended to a UTF-8 file that had only an id and a keyword. Import created ids such as `m\02\0`, and rejected only the last line, a single NUL.

**Cause.** Only `readHeaderLine` checks for NUL bytes, although an export never writes one unescaped.

**Fix.** A row is rejected if an id or keyword has an unescaped NUL byte.

**Test.** `TestAppendedUTF16RowsAreRejected`.

**Cost.** Such text now needs the escape. Speed was not measured.
