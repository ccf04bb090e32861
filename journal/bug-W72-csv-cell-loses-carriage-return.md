# W72: import changes CRLF inside a quoted CSV cell to LF

**Found by** a model tester of import and the Python client.

**How it showed.** pandas wrote CRLF inside an id, a keyword and a payload column, and both pandas and DuckDB read it back. An import stored
LF with exit status 0, and merged two ids that differed only in that. A CSV or TSV export escapes CRLF, so it is restored exactly.
`w72_csv_cell_loses_carriage_return.py` shows it.

**Cause.** `encoding/csv` normalizes every line ending, also in quotes. Only [the journal](import.md#text-in-csv) says so.
