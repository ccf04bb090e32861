# W321: accent folding broke the stemming of four languages

**Found by** a model tester.

**How it showed.** `decoración` did not find `decoraciones`, nor `brodé` `brodée`, nor `yüzük` `yüzükler`.

**Cause.** The stemmer got the folded word, but Snowball's suffixes and its Turkish vowel harmony need the accents.

**Fix.** Version 2 of the analyzers guesses the accents before it stems. A guess cannot always be right, mostly for verbs: [the measurements](../words-in-the-text-index.md#accents-and-stems) say what that left. The Dutch stemmer of our library keeps `café` and `cafés` apart with their accents too.

**A further attempt, which was undone (6638f40d).** Every earlier attempt looked for one stem as a function of the folded word, and none can tell `comía` from `familia`. But a record and a query usually have the accents.
A word also got a *spelling term*, which is Snowball's stem of the word as it is spelled, wherever that differs from the guess. So no match is lost, and two words of one Snowball stem always match.
In Snowball's vocabularies, 3.9% of the Spanish words have one, 5.1% of the Turkish, and 1.1 to 1.5% of the French, Italian, Portuguese and Swedish ones.

| option | decision |
|---|---|
| Expand a query's stem by the verb endings, without a change of the index | Rejected without a measurement: `rada` would find `radio`, and `pato` `patio`. |
| Index the second stem as an ordinary term | Rejected: a stem without a replacing word term counts as a word, so `com` would become a correction and a candidate for suggestions. |
| Mark the second stem, and look up both forms | Built. |

Snowball also takes `batería` for a verb, which joins it with `bata`. Such a match had half the weight, but filters and counts do not rank.
A model tester showed (W1163) that `$text` then selected `lotería` for `lote`, `galería` for `gala` and `María` for `mar`, also without `typos`. A purge could delete those records, which is worse than a missed verb form.

The same tester showed (W1162) that about 1% of the Turkish words, such as `toplantı`, miss a plural that they found in 0.6.0: 26 of 2,602 pairs in Snowball's vocabulary. That is open, and spelling terms did not help.
With its accents, Snowball takes the singular's `-tı` or `-dık` for a verb ending, and removes only `-lar` from the plural.

**Its cost.** Only those six languages paid. One node of 512 MiB held 40,000 texts of 60 Zipf-distributed words of Snowball's vocabulary. These are µs of its CPU time, in three alternating runs on 3 cores of a busy AMD EPYC.

| | `es` before | after | `tr` before | after |
|---|---|---|---|---|
| Put | 88, 80, 70 | 98, 105, 95 | 230, 254, 222 | 309, 328, 329 |
| Search with two words | 1,000, 1,487, 1,093 | 1,100, 1,200, 1,233 | 1,800, 1,813, 1,393 | 2,187, 2,093, 2,027 |
| Count | 433, 673, 540 | 707, 540, 647 | 720, 707, 373 | 747, 593, 620 |
| `record_capacity` | 657,000 | 650,000 | 572,000 | 564,000 |

**Tests.** `TestInflectionsWithAccentsHaveOneStem` and `TestFormsWithAccentsFindEachOther`. `TestWordsOfOneSnowballStemMostlyHaveOneTerm` uses the vocabularies of Snowball.
The remainder has an expected-failure script.
