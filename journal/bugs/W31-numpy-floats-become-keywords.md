# W31: import stored NumPy's floats as keywords

**Found by** a model tester of clients and connectors.

**How it showed.** One null element made pandas write `[41.]`, `[4.00638133e+12]` and `[42. nan]`. Each became one keyword.

**Cause.** An unquoted element was accepted unless it matched a list of bad forms.

**Fix.** It must be a plain decimal number, or have a word that Python and NumPy would have quoted. An unclosed parenthesis, as in `[(1, 2)]`, is rejected too.

**Test.** `TestUnquotedElementIsTextOrAPlainNumber` fails without the fix.

**Cost.** In brackets, keywords such as `inf`, `1.` and `--` need quotes.
