# W533: `25cm` did not find `25㎝`

**Found by** a model tester.

**How it showed.** The record had only the term `25`.

**Cause.** All symbols became spaces before the normalization, so that `Nike™` would not become `niketm`.

**Fix.** Version 2 of the analyzers spells out every symbol that has a decomposition, except trademark signs. It also removes Arabic and Hebrew vowel marks, the tatweel and Cyrillic stress marks. A comparison with Unicode's data then showed that the case of Cherokee letters was not folded, and that presentation forms hid a tatweel.

**Test.** `TestTermsWithoutALanguage`, and `TestCharactersHaveTheTermsOfTheirUnicodeMappings` on `UnicodeData.txt`.

**What remains.** A full node cannot rebuild an index of 0.6.0, as `w533_full_node_keeps_old_text_rules.py` shows.

**A second attempt** asked what a node could do if it released the old index first. Release 0.6.0 filled a node of 128 MiB with texts from WANDS. After the upgrade, `index drop` and `index add` replaced the index.
Each case ran once, on 3 cores of a busy AMD EPYC.

| language | records | free memory that a rebuild beside the old index needs | after the release of the old index |
|---|---|---|---|
| none | 41,149 | 19.3 MB | The new one answered after 1.8 s. |
| `en` | 44,939 | 23.4 MB | `index add` had not finished after about 10 minutes, so there was no text index. |

With a language, the word terms make the new index [a quarter larger](../words-in-the-text-index.md). A full node then has no room for it in any order of steps, and releasing the old index trades a few misses for all text searches.
These designs remain for an index that fits. None was built.

| design | why not |
|---|---|
| One replica after another, while the others answer | All nodes must use one analyzer at a time. Of three replicas, either the old index just before the switch or the new one just after it has only one. The failure of that node stops text searches, and a single replica stops them anyway. |
| One range of keys after another | Each query, cursor and set of statistics would need both analyzers, and the coordinator would have to know which one ranked a candidate. |
| In place, as for a dropped field | Until a row is converted, it misses queries that both analyzers answer, such as an Arabic word typed with its vowel marks. Avoiding that takes a third analyzer with the terms of both, two switches in the metadata, and the state of the conversion in checkpoints. |

The last is the one to try. Without word terms it needs almost no memory, and would fix everything but prefixes and suggestions.

**A third attempt** changed only the queries against an old index. A number followed by the spelling of a symbol, such as `25cm`, also matched the bare number, which is all that 0.6.0 stored for `25㎝`.
Each word also matched its term under version 2. The script then passed. A wider check ran 10 queries on 10 short titles in the script's full node: units, Arabic vowel marks and the tatweel, a stress mark, a list of sizes and enclosed letters.

| index and queries | missed, of 11 expected matches | false matches |
|---|---|---|
| version 2 | 0 | 0 |
| version 1, unchanged | 9 | 2 |
| version 1, prototype | 6 | 9 |

It was not kept. The old index has lost the unit, so `25cm` and `25ml` both matched `25㎏` and `25 pencils`. Only the records could tell them apart, and counts and facets read none.
The second rule is harmless, but closed one miss, a query with vowel marks for a title without them. The index has no term for enclosed letters, and the other misses need a search of its dictionary for every spelling of a word.
Dropping the old index only while other replicas answer was not built: it is the first design above, and with a language the new index does not fit.
