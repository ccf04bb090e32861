# Terms, scores and the expansion of a query

A buyer types `levi’s 501`, `t-shirt` or `ナイキ`, and a seller has typed something slightly different. Both must become the
same terms, on every node and in every release, because the coordinator analyzes each hit's current record again and
compares its score with the index's. [The text index](text-index.md) has the storage.

Times are one thread's on a 2.45 GHz AMD EPYC with AVX2, while other work loaded the machine.

## Splitting text

UAX #29 alone does not serve a marketplace. Each of these rules answers a defect that users have reported for another engine,
or one that we found in the libraries' output. `expansion/acceptance_test.go` and `analyzer_test.go` have the cases.

| input | the libraries alone | our rule |
|---|---|---|
| `size:m`, `nike.air` | one word | Punctuation splits a word, except a period or comma between digits. |
| `Levi's`, `Levi’s`, `Levis` | three terms | Apostrophes are unified and removed. |
| `T-shirt`, `H&M`, `L'Oréal` | parts that `tshirt` does not find, or one word | The parts, and each adjacent pair joined. The joined term does not lengthen the field. |
| `Nike™`, `10½` | `niketm` and `101` after NFKC | Symbols and fractions are separated before normalization. |
| `バッグ` | `ハック`, if all marks are removed | Marks are removed only from Latin and Greek letters, and from `ё`. |
| `Søstrene`, `kırmızı` | unchanged | A table maps the ten letters that have no decomposition. |
| Katakana and Hangul | one term for a whole run | Bigrams, and also single Han characters. |

Some cases remain open by choice. `t shirt` does not find `tshirt`, and German compounds and `oe` for `ö` need synonyms.
[Version 2](words-in-the-text-index.md) changes some of these rules. A stemmer does not know brands, so `converse` matches `conversation`. A dictionary for Japanese
(`kagome`) would add 23 MB to the executable.

## Freezing the rules

`x/text` and the standard library move from Unicode 15 to 17 with Go 1.27, which would change terms without any edit of ours.
So an analyzer has a version in its name, such as `en@1`, and `TestDigestsAreFrozen` hashes its output for every code point and,
for each stemmer, for 8,000 generated words. A checkpoint stores the name and the Unicode versions, and does not load under others.
The tables themselves are not copied into the repository, so that upgrade will fail the test, and needs either a copy or version 2.

## The cost of analysis

We expected the prototype's 5.5 µs per listing. That loop had its whole cache in the processor's, and a real create does not.
These are the µs of a create before its merges, with 2,000,000 listings of 48 words. Each row adds one change, and has one run.

| change | µs |
|---|---|
| A stem cache of pointers to immutable entries | 25.2 |
| Two words and their stems in one cache line, under a sequence lock | 19.8 |
| A direct-mapped cache of term IDs before the dictionary's tree | 18.3 |
| Only the words beyond ASCII are normalized. One `’` had sent the whole text through `x/text`. | 17.0 |
| Plain ASCII words bypass UAX #29, and the ID cache's misses overlap (measured together) | 14.0 |

The stem cache takes 1 MiB for all goroutines. Without any, the prototype took 47 µs for the analysis alone.

## Relevance

nDCG@10 with linear gain, English stems and a title weight of 3, from `BenchmarkRelevance`. WANDS is Wayfair's catalog with its
annotators' judgments (Chen et al., ECIR 2022). SciFact is by Wadden et al. (EMNLP 2020).

| | WANDS | SciFact |
|---|---|---|
| Target | 0.72 | 0.68 |
| **Any term** | **0.730** | **0.700** |
| with corrections | 0.729 | 0.701 |
| with corrections and the default `mean_length` | 0.735 | 0.687 |
| `auto` with corrections | 0.599 | 0.697 |

`auto` relaxes to any term only if no record has all. A query with two such records then has two hits, and nDCG@10 counts the
eight missing ones. The prototype's 0.720 for "all, then any" filled the page with partial matches, which `auto` does not do,
because its count and its facets must describe the same records as its hits.

These options lost in the prototype, whose own figures were 0.728 and 0.694:

| option | WANDS | SciFact | why not |
|---|---|---|---|
| Floating-point BM25F | 0.728 | 0.696 | No better than a byte per posting, and not the same on every processor |
| 4-bit impacts | 0.726 | 0.704 | Saves 20 bytes a listing, but titles of 3 and of 5 words can tie |
| No stemming | 0.699 | 0.675 | It remains the default, because a language must be declared. |
| All terms | 0.440 | 0.047 | No hit for 132 of 480 queries of WANDS |

Mean lengths belong to the schema, so that an impact depends only on its record. Our first default was 20, a guess between a
title and a description. A mean that is too low makes long texts lose their saturation, and one that is too high harms little:

| `mean_length` of both fields | 20 | 40 | 64 | **100** |
|---|---|---|---|---|
| WANDS | 0.748 | 0.744 | 0.737 | **0.735** |
| SciFact | 0.622 | 0.652 | 0.670 | **0.687** |

The price is that short titles of nearly the same length often tie, so a schema should state its title's mean.

## Synonyms, corrections and completions

A query is a list of clauses, one for each typed word, and a clause scores as its best alternative. A synonym of several typed
words is added to each of their clauses: `(louis | lv) & (vuitton | lv)`. One clause for the whole phrase would have removed
`Louis Garneau` from a search for any term, and could not express overlapping synonyms.

A word that the statistics have is corrected only after an empty result. Corrections come from unstemmed words, so that a
response can show them. An index with a language holds only stems, so a `WordCounter` must read those words from the records.

vellum's Levenshtein automaton is built whole before a search. With the 16 long words that fit a query, it would allocate 85 MB.
Ours keeps five cells of the edit matrix for each state that the search reaches. With 250,000 words, in an FST of 2.0 MB:

| word | vellum's automaton | ours |
|---|---|---|
| 5 letters | 82 µs, 57 kB | 76 µs, 13 kB |
| 10 letters | 930 µs, 910 kB | 710 µs, 180 kB |
| 64 letters | 3,800 µs, 5,300 kB | 520 µs, 120 kB |

Completions read every word with the prefix: 0.5 ms for `car`, and 6.3 ms for `s`. vellum cannot search by weight, so the statistics
cache the results of prefixes with 8,192 words or more. With 200,000 model numbers that begin with `x`, that took a node's CPU time for suggesting `x`
from 23-24 ms to 2.2-2.7, in three alternating runs.

## The size of the executable

The memory plan allows the executable 36 MiB. We linked the text packages, with uax29, `x/text`, eleven Snowball stemmers and
vellum, into a build without cgo:

| | without | with |
|---|---|---|
| Code and data | 44.32 MB | 45.45 MB |
| File, with symbols | 63.69 MB | 65.29 MB |
| Peak RSS of `lagbound version`, median of 21 alternating runs | 30.8 MiB | 31.8 MiB |

Their initialization takes 0.4 ms.
