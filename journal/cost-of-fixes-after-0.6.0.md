# What the fixes after 0.6.0 cost together

d40c564e (0.6.0) and e21d45d1 ran alternately, three times each, on an idle 32-core AMD EPYC virtual machine. Each ran its own `bench`.

```sh
lagbound bench --nodes 3 --cpus-per-node 8 --search-only-duration 5s --recall-queries 40 --read-back-fraction 0.05 \
  --mix churn --purge-fraction 0.08 --kill n2@8s --duration 20s --records 500000 --rate 18000 --memory-limit 1GiB
```

At 768 dimensions, the job had 200,000 records, 12,000 changes a second and 2 GiB. The mix `text` had 200,000 records and 8,000 changes a second for 10 s, without faults.
Cells have µs of CPU time, in the order of the runs. All twelve runs of `churn` counted.

| | 0.6.0 | e21d45d1 | ratio of the medians |
|---|---|---|---|
| 64 dimensions: loaded listing | 224, 187, 188 | 207, 186, 182 | 0.99 |
| change | 302, 259, 252 | 283, 262, 252 | 1.01 |
| search of the mix | 1,023, 814, 808 | 807, 827, 821 | 1.01 |
| field query | 804, 692, 687 | 709, 731, 675 | 1.02 |
| 768 dimensions: loaded listing | 390, 359, 354 | 359, 360, 350 | 1.00 |
| change | 431, 365, 348 | 382, 381, 360 | 1.05 |
| search of the mix | 1,114, 940, 922 | 1,008, 951, 952 | 1.01 |
| field query | 725, 602, 624 | 667, 643, 656 | 1.05 |
| `text`: loaded listing | 308, 283, 265 | 292, 300, 279 | 1.03 |
| change | 497, 442, 437 | 471, 492, 448 | 1.06 |

No median exceeds the highest run of 0.6.0. The mix `text` pays for [word terms](words-in-the-text-index.md), at about 8 µs for each create and replica.

An earlier comparison showed 20% more for a search at 768 dimensions, while its processors waited for their host for up to 227 s a run.
Both builds measured the same number of codes, within 1%, and the index had the same share of the profile.

## Costs outside the main job

| fix | cost |
|---|---|
| [Word terms](words-in-the-text-index.md) | An English text index is 26% to 29% larger, and a fully inflected one 2.2 times as large. nDCG@10 is unchanged on WANDS and SciFact, since the fix of [W1041](bugs/W1041-list-elements-score-as-whole-words.md). |
| [The text index's size in any order](text-index-size.md) | Text counts about a tenth more against the capacity. After the drop of a text field, counts with a text are unavailable until its removal. |
| [Reads beside edits](reads-beside-edits.md) | A hybrid search on long texts takes about 1.6 times the CPU time. A page that `max_distance` shortens takes 2 to 7 times the index's. |
| [Unattended changes of identity](unattended-identity-changes.md) | After a reboot of all voters, a small cluster with a dead, replaced member waits for `resume`. |
