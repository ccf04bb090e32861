# W34: import stored a list of joined floats as keywords

**Found by** a model tester, as a lead.

**How it showed.** The CSV cell `41.0|42.0` became the keywords `41.0` and `42.0`, which a filter for `41` does not match. pandas gives such text
when a column of integers with missing values is joined.

**Cause.** The check for such floats covered whole cells and elements in brackets, but not elements between separators.

**Fix.** A CSV list is rejected if every element is such a float or a missing value. `41.0|41.5` and `USB|3.0` stay text.

**Test.** `TestJoinedFloatsAreNoKeywords` fails without the fix.

**Cost.** A list of keywords such as `2.0|3.0` must be written as JSON strings.
