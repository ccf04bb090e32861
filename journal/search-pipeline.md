# One pipeline for text, vector and hybrid searches

A search had one ranking. Text adds a second, a fusion of both, and a question that must be answered before any of them: which
terms does the query stand for? `auto` and the corrections depend on whether any record that passes the filter matches.

## Sources

The collector already merged nodes' candidates, validated them, and asked for more. It needs only a `ranking`, so text is a third
one beside the vector search and the query: its distance is the negated score. Pages, `group_by`, hedging and the limits on memory
therefore needed no second implementation. A `rankedSource` returns one page in its order, and a boost will be a part of each source.

A candidate's text score is exact for the text that its index has, so a result is final once its last hit precedes the next candidate.

## Choosing the terms

| option | cost | decision |
|---|---|---|
| Count each interpretation first | A count reads every match, and a common word has millions. | no |
| Send all interpretations to the nodes at once | Corrections take up to 0.7 ms a word to compute, and most queries need none. | no |
| Run the request, and repeat it with a wider interpretation if it is empty | Nothing for a query with matches | yes |

That fails where an empty result says nothing about the text: a vector search may be empty because the matches lack embeddings,
and a fusion is full without any text match. Those first search for one validated match. So does a `$text` beside a `text`.
A fusion [now uses its own text ranking](attached-records.md#pages-and-hybrid-searches) instead.

A request with a count or facets is strong as a whole. The count waits for the index anyway, and with bounded hits `auto` could
choose `any` while the count sees a record that has all terms.

The cursor holds the chosen terms and weights. Storing only the number of the interpretation would be 40 bytes shorter, but new
statistics between two pages would then drop a correction and its matches. For the same reason it now holds the embedding of
`like_id`: page 2 was `NOT_FOUND` once that listing was sold. That adds 4 KB to a cursor at 768 dimensions.

## Fusion

The design validated only the fused leaders. But a deleted record would then keep its rank, and change the scores of all after
it, and the vector ranking would be in the order of the codes. So both rankings are validated, which reads about 230 records for a page of 10.

Holding those records would take 13 MB with the largest payloads, more than one request may on a 128 MiB node. The rankings hold
only ranks, and the page's records are read a second time. [Reads beside edits](reads-beside-edits.md) has what happens if one has changed meanwhile.

`group_by` must not change a score, so it applies after the fusion. One seller can own the best 1,600 of both rankings. Each ranking
then continues with its own grouped page, whose ranks are too good but in the right order. The alternative was a short page without a cursor.

## A replaced index

Nodes drop the old text index when the new one is ready. A request that had started with the old one would be refused by every
replica for 3 s. A request that has run for 50 ms therefore watches the schema, and starts again when its index is replaced.

## Relevance through the API

`examples/relevance/measure_ndcg.py` on three nodes that each hold one shard gave 0.730 for WANDS and 0.700 for SciFact, the same as
the index alone. The first suggestions for `red r` were `red red`, which any red listing confirms, so a completion no longer repeats an earlier word.

## Cost

One node held 2,500,000 listings recombined from WANDS, with English stems. One Go client sent its queries of up to four words, with k = 20.
These are ms of the node's CPU time in three runs, on an AMD EPYC with a load average of about 70:

| request | ms |
|---|---|
| Text | 1.5-1.8 |
| The same with a filter, a count and three facets | 3.5-3.7 |
| The same with a `sample_size` of 1,000 | 2.8-3.3 |
| Hybrid, over 250,000 embeddings of 4 dimensions | 5.0-5.3 |
| Text and a prefix of one letter | 12-13 |
| Suggestions for one letter; for a word and two letters | 3.6-3.8; 4.1-4.2 |

Nodes first ranked the matches of each suggestion, although any one confirms it. That took 4.9-5.0 and 5.6-6.4 ms, in runs that alternated with the above.

## `exists` on a text field

Text fields have no column, and one index for all of them. A reserved term for each field would need a lookup in a segment for each row,
and cannot be negated inside `$or`. A marker among the record's other fields would cost a column and an ordered index. So each row of the text
index has 16 bits for its fields that are not empty, which adds 2 bytes to a listing. A purge refuses the condition, because apply evaluates its filter without reading any text.
