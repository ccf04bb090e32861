# W49: import trims Unicode spaces from unquoted list elements

**Found by** a model tester of the clients and connectors.

**How it showed.** DuckDB does not quote a list element in CSV for a leading or trailing U+00A0 or U+3000. An import stored the element without it.

**Cause.** `parseElements` and `cutElement` called `strings.TrimSpace`.

**Fix.** Only ASCII white space is trimmed from an unquoted element. In square brackets, a Unicode space directly after a comma is rejected
as ambiguous, because DuckDB writes U+0020 there.

**Test.** `TestUnquotedElementKeepsUnicodeSpaces` fails without the fix. Of 20,000 random lists of digits, quotes and white space from DuckDB 1.5.1,
3,738 were stored wrongly before this fix and [W61](W61-list-element-split-at-line-break.md)'s, and none after.

**Cost.** 2,567 of those lists are rejected, against 1,408 before.
