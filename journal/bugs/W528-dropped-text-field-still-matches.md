# W528: a text field whose index was dropped still matched

**Found by** a model tester.

**Symptom.** After `index drop notes`, a count still found 40,000 records by a word that only `notes` had.

**Cause.** Reads used the old index, and checked records with its fields, until a new one was ready.

**Fix.** The schema omits the field from the index [in place](H343-text-drop-frees-no-memory.md). The coordinator checks each candidate without it, so searches, queries and suggestions are right at once.
A posting does not say which field it is from, and counts and facets check no record. A node therefore refuses those that have a text until no row has the field.

**Tests.** `TestDroppedTextFieldMatchesNothingUntilItIsAddedAgain` in `test/features`, and `TestTextFieldIsDroppedInPlaceOnAFullNode`.

**Cost.** Counts and facets with a text are unavailable for about as long as a rebuild of the rows that have the field. With 200 words a listing, on a busy machine, that was 50 s for 219,000 listings and about 270 s for 1,790,000.
Meanwhile a search for a word that every listing had only in the dropped field read all of them, in 4 to 8 s at 219,000. Checking a count's matches against their records would end the first cost, and was not built.
