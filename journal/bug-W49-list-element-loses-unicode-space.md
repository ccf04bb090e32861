# W49: import trims Unicode spaces from unquoted list elements

**Found by** a model tester of the clients and connectors. It is open, and no fix was tried.

**How it showed.** DuckDB does not quote a list element in CSV for a leading or trailing U+00A0 or U+3000. An import stored the element without it.

**Cause.** `parseElements` and `cutElement` call `strings.TrimSpace`.

**Test.** `w49_list_element_loses_unicode_space.py` is expected to fail.
