# W25: import stored a number that pandas had rounded as a keyword

**Found by** a model tester of clients and connectors.

**How it showed.** Ten seller numbers above 10^16, in a column with a missing value, became the one keyword `1.2345678901234568e+18`.

**Cause.** The check knew only a spreadsheet's `E+`.

**Fix.** It also rejects `e+`, and negative numbers.

**Test.** `TestExponentOfPandasIsNoKeyword` fails without the fix.

**Cost.** Such a keyword needs a leading apostrophe in CSV, which exports always had.
