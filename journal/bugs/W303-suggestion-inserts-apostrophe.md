# W303: after `l'` and one letter, suggestions were words that no record has

**Found by** a model tester.

**How it showed.** `l'a` suggested `l'ampe`, from a record with `lampe`.

**Cause.** `l'a` is one word, but its completions are two. The request confirmed `lampe`, and returned another text.

**Fix.** The text of each suggestion is split again, and a record must have those words.

**Test.** `TestSuggestionHasTheWordsOfItsText` and `TestPrefixesAndSuggestionsComeFromWords`.
