# W98: a Parquet column of the JSON type is imported with its quotes

**Found by** a model tester of clients.

**How it showed.** DuckDB 1.5.1 converted JSON Lines with `COPY (FROM 'a.jsonl') TO 'a.parquet'`. It gives the JSON type to a column or list that mixes strings and numbers.
Import stored the seller `s77` as `"s77"` with the quotes, and the list `[41,"M"]` as `41` and `"M"`. It rejected no row, and exited with 0.
With `--payload-columns`, the object `{"a":1}` became a string, also from fastparquet's column of dictionaries.

**Cause.** `selectConverter` treats `format.JsonType` as a string, so its cells lack `isJSON` and are never unquoted.

**Fix.** A value or list element of that type is validated, and then decoded by the code that JSON Lines uses. So its `null` clears a value, while a Parquet null keeps it.
A `payload` column is JSON text in any type, as before.

**Test.** `test_import_decodes_json_columns`, two cases of `test_import_refuses_lossy_parquet_value`, and `TestListElementsOfJSONTypeAreDecoded`. All fail without the fix.

**Cost.** A row with invalid JSON in such a column is rejected. The time for validation was not measured.
