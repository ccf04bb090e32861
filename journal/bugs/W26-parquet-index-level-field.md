# W26: importing a Parquet export dropped the field `index_level_0`

**Found by** a model tester of clients and connectors.

**How it showed.** The import exited with 0, without that field.

**Cause.** pandas' index column `__index_level_0__` was ignored under every spelling.

**Fix.** It is ignored only if the file has that exact name, and the schema does not.

**Test.** `TestFieldThatResemblesThePandasIndexIsImported` fails without the fix.

**Cost.** None.
