# Shorter codes at 768 dimensions

Hardware: one core of an AMD EPYC VM (AVX-512 VNNI, a 32 MiB L3 shared with other jobs), at a load average of
70 to 90. Settings alternate within one process, three times. Commit 2d9eac4 has the code, and b6fe272 removes it.

    go test ./internal/index/vectorindex/hnsw -run '^$' -bench ShortCodes -benchtime 1x -v -graph.vectors base.fvecs -graph.queries query.fvecs

## Problem

At 768 dimensions a query reads about 490 codes of 12 cache lines each, and loading them is over half of its
time. The codes are also about 90% of the graph's memory.

## Options

Each rotates the int8 code by fixed random signs and a Hadamard transform, which needs no training. The query
stays at 8 bits, and a stored factor makes the estimate unbiased.

- **4 bits** per component, rotated in blocks of 256, in place of the int8 code.
- **1 bit** per component of the code padded to 1,024, in place of the int8 code.
- **Screen:** both the 1-bit and the int8 code. The int8 code is loaded only if the estimate is within one standard
  deviation of the beam's threshold. Layers above 1 stay in the cache, and are not screened.

All search one graph that was linked with int8 codes, which favors the short ones. Each takes the smallest rerank
depth, and then ef, that reaches a recall@10 of 0.95. The rerank reads one float32 embedding at a time from a flat
file, which was dropped from the page cache for the cold figure. Times are in us per query: CPU time, except for the
cold rerank's wall time.

| data | code | bytes | depth, ef | traversal | warm rerank | cold rerank: CPU | wall |
|---|---|---|---|---|---|---|---|
| 200,000 x 768, clustered | **int8** | 772 | 14, 18 | 49-52 | 56-79 | 571-841 | 1,220-1,690 |
| | screen | 900 | 14, 18 | 38-45 | 49-72 | 751-824 | 1,630-1,680 |
| | 4 bits | 388 | 14, 18 | 38-44 | 73-87 | 821-884 | 1,640-1,780 |
| | 1 bit | 128 | 24, 28 | 49-50 | 89-132 | 1,389-1,470 | 2,820-3,250 |

The next two ran on cores that other jobs shared, so they have no wall time. The offset is one vector of twice the
embeddings' length, added to all, which narrows their cone as in many text models.

| data | code | depth, ef | traversal | cold rerank: CPU |
|---|---|---|---|---|
| 50,000 of the same, with an offset | **int8** | 14, 14 | 20-25 | 839-883 |
| | screen | 14, 14 | 22-28 | 794-900 |
| | 4 bits | 14, 14 | 20-26 | 750-837 |
| | 1 bit | 51, 51 | 55-69 | 2,401-2,698 |
| Fashion-MNIST, cosine | **int8** | 14, 20 | 27-34 | 875-1,021 |
| | screen | 15, 22 | 37-42 | 823-989 |
| | 4 bits | 18, 26 | 30-36 | 1,022-1,100 |
| | 1 bit | 64, 84 | 98-112 | 3,180-3,360 |

The screen skipped 42% of the code loads at 768 dimensions. An insert took 71 against 76 us with it, and 52 against
52 us on Fashion-MNIST.

**Wrong guess:** that time would fall with the bytes. Half the bytes saved about a fifth, and the screen adds a third
dependent cache miss to each step.

## Choice

int8 stays.

- One more cold read costs about 120 us of wall time, over twice the whole traversal. **1 bit** needs 10 to 50 more.
- The **screen** costs 17% more code memory, and wins about 8 us on one dataset of three.
- **4 bits** is close. It saves about 10 us on the clustered data and half the memory, and costs four more reads on the
  only real data. Its quantization step is about 13 times as large (computed, not measured), so the lower bounds of an
  exact search would be that much looser, and near-duplicates would need a deeper rerank. Linking with 4-bit codes was
  not measured. It is the option to take if memory at high dimensions becomes the limit.
