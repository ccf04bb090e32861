# Words in the text index, and version 2 of the analyzers

With a language, release 0.6.0 indexed only stems, and took the unstemmed words from a [sample of the records](text-on-nodes.md#words-for-corrections).
Four bugs had that cause: [W320](bugs/W320-prefix-misses-stemmed-words.md), [W305](bugs/W305-suggestions-omit-word-with-frequent-stem.md),
[W527](bugs/W527-statistics-keep-former-words.md) and [U13](bugs/U13-typo-misses-rare-word-form.md). No sample can serve a strong query for a word that was just written.

## What to index

These are the postings of 20,000 generated listings from WANDS, with English stems.

| option | further postings | verdict |
|---|---|---|
| Match the indexed stems that are a prefix of the typed word. | 0% | `cart` would find `car`. |
| Index only the words, each with the impact of its stem. | not measured | Every term of every search would become a union of lists, and a phrase of a synonym a product of unions. |
| Index a word only if one of its prefixes cannot find the stem. | 11% | It fixes W320 alone. `bookcases` beside 5,000 `bookcase` needs a list too. |
| Index every word. | 96% | It is the simplest, but nearly halves what a node of texts holds. |
| **Index the words that differ from their stems.** | **33%** | Chosen. |

Two thirds of the words equal their stems, and have no list. Such a *base word* is still exact, because a document that lacks it marks one of its other forms as *replacing* it.
The frequency of a base word is that of its stem minus those of the replacing terms. To find a record with it, a suggestion searches the stem, and excludes the replacing
terms of the forms that it has seen in the matches so far. No score uses a word term.

`BenchmarkLifecycle` with 200,000 listings, in three alternating runs on an AMD EPYC that other work shared. The first column is release 0.6.0.

| | version 1 | version 2 |
|---|---|---|
| Bytes per listing after the creates | 171 | 217 |
| Bytes per listing after as many edits | 179 | 231 |
| µs per create, with its merges | 20.8, 20.4, 19.0 | 29.8, 28.7, 26.6 |
| µs per edit, with its merges | 28.4, 30.1, 26.1 | 39.1, 39.7, 36.7 |

A profile of the creates is flat: `addWordTerms` takes 6% of the analysis and inversion, and the rest follows the number of postings and of distinct terms in a batch.
The dictionary's cache held only terms of up to 11 bytes, which many word terms exceed. With 19 bytes, a create took 39.2, 35.0 and 34.1 µs instead of 39.8, 36.3 and 36.1,
in three pairs of simultaneous runs under more load than above.

An index without a language has no word terms. One in a language with more inflections has up to one for each word, which we had no corpus to measure.
With generated texts in which every word has one of three endings, a node of 128 MiB held 13,630 listings instead of 30,555, because a word is rarer than its stem.
The statistics of one with a language no longer read 50,000 records.

| nDCG@10 | WANDS before | after | SciFact before | after |
|---|---|---|---|---|
| Any term | 0.7297 | 0.7297 | 0.7000 | 0.7000 |
| with corrections | 0.7288 | 0.7288 | 0.7011 | 0.7011 |
| with corrections and the default `mean_length` | 0.7346 | 0.7346 | 0.6865 | 0.6865 |
| `auto` with corrections | 0.5987 | 0.5987 | 0.6966 | 0.6954 |

The one difference is SciFact's query 636, about `Ptdlns(3,4)P 2`, whose judged abstract moves from the first rank to the second.
The cause is the fix of [W302](bugs/W302-comma-separated-sizes-form-one-term.md) working as intended. The query has the term `4`, which another abstract has only inside `3,4,5-trisphosphate`.
That abstract now matches it, and leads by 0.3% of the score. We did not tune the weight of list elements to one query.
The fix of [W1041](bugs/W1041-list-elements-score-as-whole-words.md) later removed the difference.

## Accents and stems

Snowball's rules need accents, but a word must have the same stem without them. So the stem has to be a function of the folded word, and version 2 guesses the accents of its ending.
The table counts the pairs of words in Snowball's vocabularies that have one stem with their accents, and two terms in ours.

| language | pairs | version 1 | version 2 | what remains |
|---|---|---|---|---|
| `es` | 65,742 | 10,203 | 6,237 | Verbs in `-ía`, `-ió`, `-erá` and `-aré`, which look like nouns such as `familia`, `radio` and `madera` |
| `fr` | 42,301 | 8,868 | 1,467 | Mostly verbs in `-ât` and `-ié` |
| `it` | 78,890 | 4,136 | 4,017 | The future tense |
| `pt` | 61,691 | 4,937 | 112 | |
| `sv` | 27,722 | 244 | 176 | Roots in `-ör` and `-är`, which look like plurals |
| `tr` | 246,753 | 70,590 | 17,794 | Mostly loanwords that break vowel harmony |

Some pairs that version 1 joined are split now. Among the words of those vocabularies with their plurals and similar forms, Turkish gains 181 pairs and loses 32, such as `sandık` and `sandıklar`.
French gains 619 and loses none, and Spanish and Swedish lose one each. Portuguese lost the plurals in `-âncias`, for which Snowball has no rule, so these are stemmed as their singulars.

The other five languages split at most one pair. These attempts failed:

- A greedy search for the endings that repair the most words also picked those of single words, and some that break nouns for the sake of verbs, such as `-ría`. It served only as a list of candidates.
- `-ità` broke the participles in `-ita`, and split more Italian pairs than it joined. `-irás` split `tira` from `tiras`.
- Restoring `-ée` left `marié` and `mariée` apart, because `marie` is a verb form too. Reducing the feminine to the masculine joins them whatever the guess.
- Turkish vowels by the preceding `a` or `e` split `parti` from `partiler`. Stemming twice left 15% fewer terms than Snowball has stems. Stemming every plural as its singular split 35,833 pairs.
  The singular is now taken only where the guess changes its stem.

## The upgrade

A node of 0.6.0 knows only version 1, so a cluster keeps that until the finalization. The leader of the metadata then plans an ordinary replacement, which a node without the memory
suspends. Its estimate multiplies the present index by the ratio of the postings that both analyzers give 128 texts. A change of the synonyms neither starts nor stops the build.
Our first version had the leader wait for room on every node, and abandon a blocked build. That duplicated the suspension, and is gone.
The sample of words remains for indexes of version 1, which a full node may keep for good.

Synonyms that version 1 accepts stay valid, although version 2 may split a phrase into more terms. Otherwise a backup of 0.6.0 could fail to restore.
