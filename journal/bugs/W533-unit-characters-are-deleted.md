# W533: `25cm` did not find `25㎝`

**Found by** a model tester.

**How it showed.** The record had only the term `25`.

**Cause.** All symbols became spaces before the normalization, so that `Nike™` would not become `niketm`.

**Fix.** Version 2 of the analyzers spells out every symbol that has a decomposition, except trademark signs. It also removes Arabic and Hebrew vowel marks, the tatweel and Cyrillic stress marks. A comparison with Unicode's data then showed that the case of Cherokee letters was not folded, and that presentation forms hid a tatweel.

**Test.** `TestTermsWithoutALanguage`, and `TestCharactersHaveTheTermsOfTheirUnicodeMappings` on `UnicodeData.txt`.

**What remains.** A full node cannot rebuild an index of 0.6.0, as `w533_full_node_keeps_old_text_rules.py` shows.
