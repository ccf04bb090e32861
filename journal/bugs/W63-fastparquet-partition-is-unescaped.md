# W63: import changed fastparquet's partition values

**Found by** a model tester of the clients and connectors, as a lead.

**How it showed.** With fastparquet 2025.12.0, the seller `a%20b` was stored as `a b`, and `AC/DC` as `AC`, with exit status 0.

**Cause.** fastparquet escapes nothing in a path. Import unescaped every value, and ignored a directory without `=`.

**Fix.** Its values are literal. One that spans directories stops the import before the first write, because fastparquet also writes
a backslash as a slash, and does not read such a value back itself.

**Test.** `TestPartitionOfFastparquetHasNoEscapes` fails without the fix.

**Cost.** Not measured.
