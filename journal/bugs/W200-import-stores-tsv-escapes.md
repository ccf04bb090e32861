# W200: import stored the escapes of a database's tab-separated export

**Found by** a model tester, with the output of PostgreSQL's `COPY`.

**How it showed.** A line break was stored as `\` and `n`, and `north\outlet` with two backslashes, with exit status 0. A cell with a quote, such as `10" tablet` or any JSON object, was rejected.

**Cause.** Tab-separated files were read by CSV's rules only. Spreadsheets and pandas write those, but databases escape with backslashes and never quote.

| option | verdict |
|---|---|
| Decode escapes in every `.tsv` | Not built. It corrupts `C:\new` from a spreadsheet. |
| Detect the dialect from the first rows | Not built. `a\nb` is valid in both, and the evidence may come after a million rows. |
| Require a flag for every `.tsv`, or for any backslash | Not built. Most files read the same in both dialects, and no database writes `AC\DC`. |
| `--dialect`, and without it reject an unquoted cell that has an escape which a database writes | Chosen. |

Each line is converted to standard CSV before the parser sees it, so both dialects share the handling of headers and cell counts. A line in which no cell starts with a quote
has only one reading, and needs no flag. Lagbound's own export is recognized by its byte order mark and last two columns, because it must import unchanged.

Of 5,000 rows from PostgreSQL 15 with random backslashes, quotes and control characters, `--dialect postgres` imported all exactly. Without it, 3,896 were rejected.

**Second fix.** A database's cell that is wholly in quotes, such as `"new"`, is also ordinary CSV, and lost them without the flag. It is now rejected if both readings are valid:
its line has one part for each column, and the column holds text. A number, an embedding, a JSON array or object, and a cell with a tab are valid only as CSV, as is a file with a quoted header.
Doubled quotes inside a cell make CSV likely but not certain, so they are no exception. The cost is `--dialect csv` for a spreadsheet's tab-separated file with a quoted keyword.

**Test.** `TestQuotedTSVCellsNeedADialect`, `TestEscapesInTSVNeedADialect`, `TestUnambiguousTSVCellsNeedNoDialect` and `TestPostgresCellsAreExact`.
