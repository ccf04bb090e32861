# Hybrid pages of 0.6.0 and 0.7.0 differ beyond rank 1,600

## Problem

A model tester compared a mixed cluster with one of 0.6.0. In 3 of 7,916 responses, the second page of a hybrid search with `group_by` and a `k` of 100 or 300 had other scores.

## Cause

All three pages needed records beyond the greatest depth of 1,600, where each ranking continues with the best records of the groups that have room.
Release 0.6.0 numbers only those records. This release also numbers every other record that it has evaluated, such as a candidate of the vector scan that matches the text.
It keeps those so that [an edit between the two scans](reads-beside-edits.md) cannot hide a record. Both ranks are lower bounds of the true one, and a term of the score is then below 1/1,660.

## Check

Four nodes, of which one ran 0.6.0, had 4,000 records in skewed groups. Sixty exact searches were each paged up to five times, once at the old node and four times at the new ones.
For the records that lack the word, the score gives the vector rank, which was compared with a brute-force one.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| sequences with a duplicate, an overfull group or too few records | 0 of 60 | 0 of 240 |
| ranks that are neither exact, nor between 1,600 and the true rank | 0 of 6,212 | 0 of 24,960 |
| searches whose repeats differ, in two runs | not measured | 4 and 5 of 60 |

So neither release is wrong. The repeats differed from the 301st record on, by at most 0.00012 in a score, probably because the candidates that a scan evaluates depend on the order of the nodes' responses.
In one search that changed which records came last.

Numbering only the hits of each ranking would make the pages repeatable. It was not tried, because it would drop the evaluated records that stand for edits.
The [fix of W1040](bugs/W1040-grouped-hybrid-pages-differ.md) keeps those, and makes the pages repeatable.
