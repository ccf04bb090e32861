# Reads of several steps beside edits

Hardware: 8 cores of a 32-core AMD EPYC virtual machine at a load average of 40 to 60.

## Problem

P2 keeps a record in a result if all its versions belong there, and P3 gives it the rank of the version returned. One scan kept both promises, through the
row table's edit log and the validation at the coordinator. Reads of several steps did not, because each step could see another version:
[W400](bugs/W400-hybrid-search-drops-an-edited-record.md), [W500](bugs/W500-hybrid-search-ranks-an-old-version.md), [W501](bugs/W501-boosted-search-drops-a-record-between-filters.md),
[W502](bugs/W502-prefix-search-drops-an-edited-record.md) and [W505](bugs/W505-grouped-hybrid-page-is-short.md).

## One version for each record

A hybrid search kept a sum of shares for each record. It now keeps a `fusionTable` with one version of each record and that version's distance in each ranking.
Scores are derived from the table after every read, so no share outlives its version. A ranking ends at its last hit: a record that is known to be beyond that
may have unknown ones before it, and gets no rank.

| who is evaluated in both rankings | decision |
|---|---|
| Every candidate | No. It would read about 110 further embeddings for a page of 10. |
| Only rejected candidates | No. A record can keep a poor text score, and depend on its new embedding. |
| Vector candidates, whose text is at hand; text candidates whose score has changed; the page | Yes. A text candidate with the same score keeps its text rank, and is evaluated once that puts it on the page. |

## One position in the edit log

That leaves an edit between the two scans. The text scan sees a version that is only near, and the vector scan one that only matches the text, so nothing proposes the record.
No script showed it, but the property test fails within two seconds without the remedy.

| option | decision |
|---|---|
| Scan the text again after the vectors | It covers one edit, but not two, and doubles the text scan. It is the fallback. |
| Return every row that was edited meanwhile | At 120,000 changes a second, a search of 10 ms would read 1,200 more records (computed). |
| The node ranks the edited rows by text and by distance, and returns those that reach a ranking | Chosen. It is part of the vector scan's call. Rows that are edited again between those two rankings are returned unconditionally. |

The position is that of one node's log. The fallback runs if another replica has scanned the text. It then uses the position of the vector scan's start, and so is complete too.
[W806](bugs/W806-hybrid-search-ignores-a-gap-in-the-edits.md) covers a vector scan during which over 8,192 matches are edited.
A node of 0.6.0 ignores the new fields, so the remedy applies from its upgrade on.

The rounds of a boosted search use the same position within one call.

## Prefixes

The coordinator lists a prefix's completions, and nodes scan later. Listing them again until nothing changes would never end beside a record that keeps getting new words.
So the query carries the prefix. A text reader adds the completions of each segment that changes, under the lock and before it evaluates that segment,
and the coordinator accepts any word of the current text that has the prefix. Such a word gets the lowest weight of its clause.
That weight is derived from the query, so neither the cursor nor the query's encoding has changed.

## Test

`TestReadsKeepRecordsThatAreEditedMeanwhile` edits records at random between versions that all belong in the result. It requires each record in each response, and
derives every hybrid score from the returned versions.

## Cost

One node held 200,000 clustered records of 64 dimensions with titles, and one client searched over HTTP. These are ms of the node's CPU time for each search,
in three alternating runs.

| search | before | after |
|---|---|---|
| Vector | 0.62-0.67 | 0.60-0.65 |
| Text | 0.68-0.81 | 0.72-0.83 |
| Boosted vector | 1.42-1.65 | 1.37-1.58 |
| Hybrid | 3.8-4.1 | 3.8-4.4 |
| Text with a prefix of two letters, in another run | 1.40-1.55 | 1.28-1.47 |

Longer texts cost more, because a hybrid search now analyzes its vector candidates too. A model tester measured these ms of CPU time against release 0.6.0, in three alternating runs on a busy machine.

| hybrid search | 0.6.0 | after |
|---|---|---|
| 40,000 records with descriptions of 300 words, 1 node | 5.7-8.5 | 9.6-11.0 |
| 8,000 records with descriptions of 1,500 words, 3 nodes | 17.6-25.4 | 28.3-35.3 |

### A faster analysis

A profile showed that 84% of such a search was the analysis, at 16 ns a byte where the tokenizer's estimate is 4. Real text has punctuation, which sent each such word through UAX #29,
and one character beyond ASCII made it decode the whole text. Skipping the analysis of unedited vector candidates was not built: the coordinator cannot tell which version the text scan has seen.

These are ms of one node's CPU time for a search with two words among SciFact's abstracts, in three alternating runs on 4 cores of a busy AMD EPYC. All builds gave the same records and scores.

| build | hybrid: 8,000 texts of 1,500 words, `en` | 30,000 of 215 words | text alone: 1,500 words |
|---|---|---|---|
| 0.6.0 | 19.6-19.8 | 4.7-5.2 | 2.9-3.5 |
| with the fix | 39.2-42.1 | 7.0-7.1 | 2.9-3.7 |
| ASCII is skipped 8 bytes at a time, and punctuation that cannot join words needs no segmentation | 22.9-27.2 | 5.9-6.2 | 2.1-2.9 |
| and a word with another initial than the query's terms is only counted | 20.3-22.8 | 5.3-5.5 | 2.0-2.8 |

The builder uses the same tokenizer. Its gain was not measured.

## Mixed clusters

While a node of 0.6.0 scans a shard, hybrid and prefix reads can still omit an edited record, at any coordinator. An upgraded coordinator's scores and distances are already of one version.

## Two leads that were no bugs

**An int8 search beside a starved builder** was thought to stop after 8 times its first batch, and to return records whose embeddings had moved far away.
It cannot: such a record is behind the frontier, which `mayMisorder` counts as within the margin, so the limit is not reached. A case with 1,000 such records
was added to `TestOnlyUnrankedSearchesBecomeExact`, and passes on the unchanged rule.

**Boosted rounds skipped `startBounds`,** so their scans of cells compared 4-bit lower bounds with distances that are not lowered. They now call it. On 25,000 records of 256 dimensions
in three sets, that raised two classes by 0.001, and the lowest recall before was 0.9975.
