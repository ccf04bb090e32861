# R52: `record_capacity` overstated the room of a node with many list fields

**Found by** a model developer, from a lead of a model tester of the core.

**How it showed.** A 128 MiB node with 60 list fields reported room for 2,604 records when it held 400, and for 1,633 at 800. It refused creates at 1,013.

**Cause.** The estimate took the free memory to be the remaining rows times the mean size of a row. The arrays of all fields grow at the same row count, so the rows below
that step stood for memory that did not exist.

**Fix.** The reported size of a row is at most the free memory divided by the remaining rows. The same run reported 955 and 1,002.
An empty node reports 8,192, because it cannot know the size of the lists.

**Test.** `TestRowBytesOfManyListFieldsDoNotOverstateTheFreeMemory` fails without the fix.

**Cost.** None.
