# W61: import split a list element at a line break between digits

**Found by** a model tester of the clients and connectors, as a lead.

**How it showed.** DuckDB writes the element `0\n1` to CSV without quotes. An import stored `0` and `1`.

**Cause.** `parseNumberArray` took any white space other than one space as evidence of NumPy.

**Fix.** `hasNumPyLayout` requires NumPy's exact padding, and a line break only after a full line. Other text is rejected as ambiguous.
A keyword that has exactly that layout, such as `10  1` with two spaces, is still split: its bytes are those of an ordinary array.

**Test.** `TestNumbersAreSplitOnlyInTheLayoutOfNumPy` fails without the fix.

**Cost.** Arrays that were printed with a line width below 75 need `--list-separator ' '`. Of 3,000 random arrays from pandas, 231 were rejected
both before and after, and none was wrong.
