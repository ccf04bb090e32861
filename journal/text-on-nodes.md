# Text search on a node

[The text index](text-index.md) existed as a package that nothing used. A node had to build it from the schema, rebuild it while it answers,
combine it with every other read, and keep the lag bound and the memory limit. Times are CPU time on a shared AMD EPYC with AVX2,
at a load average of 50 to 220 on 32 cores, where equal runs differ by 20%.

## A text filter in every read

| option | why not |
|---|---|
| Each read calls the text index itself | Queries, counts, facets and vector searches would each need their own plans for it |
| Compute a bitmap of all matching rows first | A row is known only through its document, so that costs a cache miss per match, also if the other conditions leave ten rows |
| **A restriction of the row scope** | |

A `rowtable.Restriction` can enumerate its matches, or test given rows. It evaluates the query on a segment when it first meets one of its rows,
so a selective condition touches few segments. The planner compares the two with the costs of its other plans.

## Rebuilds

The impacts in the postings depend on the language and on each field's weight and mean length. Scores that are computed at query time would avoid a rebuild
for the last two, but need a frequency and a length for each field in place of one byte. So the schema lists an immutable `Index` and a `NextIndex`, and each is
an ordinary [component](index-components.md) with its own ID. A change during a build replaces `NextIndex`, and a return to the old parameters only drops it.

The first version mishandled a replacement that does not fit. Such a change is now refused at once. A node that builds its whole index fills the
components that answer reads first, so that a lack of memory suspends only the replacement.

A 128 MiB node holds about 16,700 records of 160 words. Its peak through the load, a purge, a restart and a rebuild was 106 MiB.

## The window of text work

A leader charges a text by its bytes, because it does not analyze it. The index's time follows the postings. The meter first counted a posting as 4 bytes,
the length of a short word. But ideographs and short compounds have nearly one posting per byte, so a rate from ordinary words admitted too much of them.
`TestTextWrites` found that, at a lag bound of 5 s.

| a posting is metered as | 4 bytes | **1 byte** |
|---|---|---|
| Longest lag of new ideographs after words | 5.0 to 5.8 s | **1.1 to 1.2 s** |
| Longest lag of new compounds after common words | 5.9 to 8.6 s | **3.1 to 3.3 s** |
| Load of ordinary listings, changes a second, two runs | 9,194 and 10,108 | 9,063 and 9,518 |

## Words for corrections

With a language, the index holds stems, but a correction or suggestion must be a word. A second dictionary of words would cost memory and time in every write.
The node instead reads 50,000 records when it builds its [statistics](term-statistics.md). Keys are hashes, so the first ones are a uniform sample.
That missed rare words, which are the likeliest to be mistyped. So it also searches for up to 20,000 terms that the sample lacks, and reads one record of each.

The samples depend on which nodes cover the shards. With 150,000 records and 100,000 stems, a restart of two of five nodes changed 60% of the suggestions,
without any write. One sample for each shard would be repeatable, but each would need its own search for rare terms. The producer instead keeps its statistics if a
new build has the same terms and frequencies.

If the counters of all terms exceed the scan memory, the node counts a range of term IDs in each of several passes.

## Where the time goes

A search for one word among 2,500,000 listings, over HTTP, spent only 17% in the index. Reading the ten records took 15%, analyzing them again 14%, the response 12%,
and the Go scheduler 10%. Validation now stems only the words whose first byte starts a term of the query. A text filter and a set of rows now test
a batch without branches, so that their cache misses overlap. Cells are three alternating runs, in µs.

| request | before | after both |
|---|---|---|
| One word | 686, 646, 514 | 548, 503, 525 |
| Two words, by price | 1,330, 1,419, 1,058 | 1,042, 1,045, 941 |
| Two words, with a count and facets | 3,225, 2,988, 2,867 | 3,050, 2,442, 2,567 |

In the index alone, at 8,000,000 listings, 30% of a search was the lookup of candidates in Elias-Fano lists. About 70% of those candidates were in lists with fewer than
4 postings for each. Such a list is now decoded and searched like an array, which only the AVX-512 kernels did before.

| decoded up to this many postings for each candidate | top 20 of all terms | of any term |
|---|---|---|
| never | 463, 482, 473 | 571, 548, 519 |
| 4 | 454, 405, 422 | 565, 546, 482 |
| 8 | 400, 435, 336 | 571, 438, 499 |
| **16** | **358, 340, 369** | **541, 519, 491** |

One run at 20,000,000 listings, after one turnover and at a load average of 100, did not confirm that gain. Its means were 1,285 and 1,301 µs,
or 5.6 and 4.6 floors, where [an earlier run](text-index.md#results) on a quieter machine had 4.5 and 5.1. It had 133.5 bytes a listing, and a purge added none.

We also expected to skip most lookups by selecting on the impacts of the second list. A count showed that 70% to 90% of its postings would pass, so we did not build that.

Later we replaced that decoding. A lookup first finds where the run of each high byte ends, and then compares each candidate's low byte with its run, without a branch.
These are the mean µs of a top 20 among 4,000,000 listings, with all variants interleaved query by query in one process, because separate runs differed by 25%.

| variant | all terms | any term |
|---|---|---|
| Decoding | 265 | 327 |
| Runs | **254** | **321** |
| Runs, and the lists' headers prefetched three segments ahead | 257 | 323 |
| And the next segment's documents and 2 KB of its impacts | 258 | 319 |
| And its whole lists | 262 | 320 |

A query that directly follows itself takes 35% to 48% less, so we expected much from prefetching. It only moved the wait into the prefetch instructions, and was not kept.

At 20,000,000 listings, a fifth of the time was in those instructions. A segment takes about 5.7 MB, and only its whole multiples of 2 MB are huge pages. The directory was at its end,
so each of a search's thousand lookups missed the TLB twice. It is now at the start. With both positions interleaved in one process, the means fell from 1,220 to 1,072 µs
for all terms, and from 1,299 to 1,144 for any. Rounding every segment up to huge pages gained 9% to 24% in separate, noisy runs, but would cost about 20 bytes a listing.

A last run at 20,000,000 listings, without a turnover and on a busy machine, took 894 and 946 µs, or 4.2 and 3.6 floors. One on an idle machine reached its time limit in the third turnover, at 133.3 bytes a listing,
so the published times remain those of a busy machine.

Analysis stemmed and hashed every token. A batch now caches the term of each word, and under a backlog a worker builds a segment from up to 384 listings instead of 128.
In two alternating runs of the index alone, a create took 24.3 and 21.7 µs before, 22.1 and 21.0 with the cache, and 18.0 and 16.9 with both.

Before that, a create took 36% in the text index, 17% in the other indexes, 14% in apply and 12% in JSON. [Performance](../docs/reference/performance.md#text-search-against-opensearch) has the
comparison with OpenSearch.

The first comparison ran three pairs at once on a machine that slowed down halfway, as a bulk load beside them grew. Two pairs had Lagbound first, so medians over the pairs showed 3x in 16 of 17 classes.
Runs of the same period showed it in 12. The load was to give the cost of a page at 20,000,000 listings, but had not reached 10,000,000 after 10 minutes. We do not know why.

The published comparison starts both servers on the same cores, and alternates them phase by phase. Its three pairs agree within 30% on an idle node.
Its load of 20,000,000 listings took 7 minutes with 10 writers, so the slow load did not recur.

The classes that miss are the cheapest. A search without a match takes 206 µs, of which the index has 6%. For one word, the index has about a fifth, and the rest is
20 reads of records and their texts, two writes to the socket, encoding and allocation, none above 15%. A create would need to fall from 52 to 21 µs, and the text index is only a third of it.

A last profile of each missed class, through a node with 2,500,000 listings, found no large item. These are the candidates, with their share of the request:

| request | candidate | share | result |
|---|---|---|---|
| One word | Allocations for the returned records, 16 of a request's 44 KB | 4% | Three allocations fewer for each record and two for each text. The gain is below the noise. |
| One word | The second write to the socket, because `net/http` buffers only 4 KB | 3.5% | Not built. It needs a buffer in the socket, or a flush before the request's metrics are recorded. |
| One word | The second read of each record, for its text | 5% | Not built. A text inside the record would be written again by each price edit. |
| One word | Analyzing the hits again | 6% | Not built. Trusting an equal version would leave a damaged index unnoticed. |
| One word | Reading the records on another goroutine | about 5% | Kept, because a hung disk must not hold a request. |
| No match | `net/http`, its two system calls and the scheduler | 50% | The target would leave 35 µs for everything else. |
| Title edit | Two builds of the term statistics | 19% | [One of them is gone](term-statistics.md#when). The next comparison showed no gain: 3.4x to 3.8x, after 3.7x to 4.5x by the earlier method. |
| Title edit | Reading the stored text to estimate the edit's cost | 4% | Not built. Its size alone would charge a replaced description twice. |
| Create | Analysis 16%, field indexes 16%, apply 12%, JSON 12%, building segments 8%, merges 6%, checkpoints 5% | | A fifth of OpenSearch's time needs each of them 2.5 times faster. |

All five items for one word together would give 1.3x, where the target needs up to 1.45x.
