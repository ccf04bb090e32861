# The same term statistics at every node

Scores, corrections and suggestions need the frequency of each term in the whole cluster. Equal requests must give equal scores at
every node 30 s after the last write, and no search may wait for that.

## Who builds them

| option | why not |
|---|---|
| Ask the nodes for frequencies in each search | A further round trip, and corrections need the vocabulary, not a few counts |
| Each node uses its own, as a uniform sample | Scores differ between coordinators, and a small cluster misses its rare words |
| Each node merges a cover by itself | 60 nodes would each make 20 nodes scan, and move 2.7 GB for each update |
| One node builds them, and the metadata group activates their digest | An update of the metadata for every change of a title, and none while that group is down |
| **The first member that can build them does, and the others poll it** | |

Every node tries the members in the same order, so no election is needed. A node that cannot reach the first copies from the second,
which has copied from the first. A member whose last update failed refuses the others, so that two never copy from each other forever.
The transfer is in chunks of 128 KiB, because 59 whole copies at once would take 135 MB of the producer's memory.

Each node saves its copy. Without that, the first searches after a restart had equal weights for all terms, and no corrections.
A new or emptied node had the same fault until its first poll, or during a whole build if it was the first member. It now first copies them from any
candidate, and its text requests wait for that attempt, for at most 3 s.

## When

The producer polls a counter of text changes at the nodes of one cover, four times a second. A price edit does not move it.
While it moves, builds take at most 1% of the time since the statistics were last current. At first that counted from the last build, so each burst after an idle period
began with a build that was outdated at once. With 2,500,000 listings, the two builds around 500,000 title edits were 19% of their CPU time. Once it stands still, the next build follows the last by ten times its duration, but within 10 s.
The cover stays the same while its nodes answer, because each node has its own counter.

## Memory, and what went wrong

The statistics and the parts of a build are charged to the request memory. These runs have three nodes and random words of 9 letters,
of which 240,000 occur at least twice. A cell is how many of 300 such words were suggested. The machine had a load average above 100.

| cluster | first version | now | current after | peak RSS |
|---|---|---|---|---|
| 128 MiB, one replica, 360,000 words | 271 | 300 | 2.8 s | 91 MiB |
| the same with a language | 100 | 196 | 8.9 s | 95 MiB |
| 512 MiB, three replicas, 280,000 words | | 300 | 7.4 s | 159 MiB |
| the same with a language | | 274 | 14.9 s | 159 MiB |
| 512 MiB, three replicas, 760,000 words, with a language | 43 | 194 | 7.4 s | 162 MiB |
| 512 MiB, one replica, 760,000 words of 40 letters, with a language | never built | 84 | 32 s | 162 MiB |

- The producer merged after each node's part. Each merge keeps 250,000 terms, so it dropped words that the next part had too. It now merges only when its memory is full.
- Statistics could take a third of the request memory, so the old ones, the sum and one part filled all of it, and the build failed forever. The limit is now a fifth.
- With a language, words are counted from records, and the counter's 2 MB held only the first 35,000 or so. A full counter now becomes an FST, and a
  term without a counted word stands for itself. Merging those FSTs at each step took 24 s, and merging them at the end 7 s.

The last row misses both the 250,000 terms and the 30 s. Its terms would take 20 MB, and each truncation builds the FSTs again.

## Words that the sample lacks

With a language, 1 to 3 of 150 typos found nothing although the statistics had their terms: the misspelled word was in neither the sample
nor the 20,000 further records, and its stem was too far from the typed word.

| option | why not |
|---|---|
| Read a record for every term | Up to 250,000 reads for each build, and a rare form of a common stem is still missed |
| Keep the words in the index | A posting for each inflected word, or a second dictionary with its own reference counts and checkpoint |
| Stem every edit of the typed word | 500 candidates for one edit, but over 100,000 for two |
| **Learn the endings from the sample, and search the stems** | |

The statistics keep each pair of endings by which a sampled word differs from its stem, such as `ies` and `i`. A query aligns each ending with the
end of the typed word, searches the stems with the edits that remain, and keeps a candidate only if the stemmer maps it back to that stem.
So the result depends on the terms, and on the sample only for its endings. A seeded test finds all of 800 words outside the sample, in English and Russian.
This runs only after the listed words have found nothing, because it searches the FST several times.

A suggestion cannot guess an ending, because a record must have the word. It already reads a match of the stem, and now takes the word from that record.
