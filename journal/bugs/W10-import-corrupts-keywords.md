# W10: import stored wrong keywords

**Found by** model testers of the clients and of reports.

**Symptom.** CSV cells were stored as `np.str_('red')`, `PRODUCT)RED` and `77.0`, and DuckDB's one keyword `32 34` as two.

**Cause.** Any unquoted text was an element, and any text with outer parentheses and a comma was a tuple.

**Fix.** NumPy's strings and integers are unwrapped, and other printed Python objects are rejected. Only Python's own form is a tuple. `77.0` as text and `[32 34]` are rejected as ambiguous, with the way to say which is meant.

**Test.** `TestListTextIsReadExactlyOrRejected`.

**Cost.** A CSV keyword such as `9.0` needs the apostrophe that `export` writes. NumPy's unpadded integer arrays need `--list-separator ' '`.
