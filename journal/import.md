# Import, export and the Python client

All figures are from a 32-core AMD EPYC VM that other jobs kept at a load average of 65 to 190. CPU times
are fairly stable there. Wall times vary by a factor of two or more.

## Order and resumption

Rows with one id must apply in file order while several batches are in flight, and a resumed import must not
put an old row over a newer one.

- `client.Batcher` orders by id, but gives no contiguous finished prefix to checkpoint. Not used.
- Replaying from a periodic checkpoint converges, but briefly undoes later rows, and for good if the resumed
  run stops too. Idempotency keys hide that for only 10 minutes.
- Chosen: the sent rows that the saved checkpoint does not cover always have distinct ids. A batch keeps the
  last valid row of each id. One that shares an id with an unsaved batch waits for it and saves the
  checkpoint first. A file full of repeated ids is therefore imported one batch at a time.

Resuming parses the prefix again instead of seeking. That works alike for UTF-16, pipes and Parquet, and yields
the digest that detects changed rows. Parsing and validation take 18 us of CPU per row for JSON Lines, 12 for
CSV and 6 for Parquet (64 dimensions). A Parquet export is spooled and converted at the end, because a file
without its footer cannot be continued.

## Rate

300,000 of the benchmark's listings into three new local nodes. The target is 80% of the benchmark's create rate.

| run | seconds, each run |
|---|---|
| `lagbound bench`, load phase | 8.3, 9.5, 11.5 |
| JSON Lines | 11.5, 11.7 |
| CSV | 16.3 |
| Parquet | 17.0, 19.7, 20.6 |
| Parquet, 16 batches in flight instead of 4 | 21.7, 22.0 |
| Parquet, not elastic | 12.9, 13.6, 13.8 |
| elastic limit raised from 0.2 to 0.8 of the window while no other write arrives | JSON Lines 8.6; CSV 10.9; Parquet 6.8, 12.2 |

With the elastic limit at 0.2 of the window, import reached 48% to 85% of the benchmark's median rate. Admission
is the limit: index lag at the end was under 100 ms, and the refusals asked for waits of 150 to 400 ms. The
first guess, too few batches in flight, was wrong. The raised limit gave 78% to 139%. Its cost is index lag
during an import: 1.1 s in the admission simulation. It was kept, because it applies only while no other write arrives.

Earlier runs pinned to four contended cores took 16 to 89 s against the benchmark's 15 to 21 s, and were too
noisy to compare. The importer takes 19 to 33 us of CPU per row and 70 to 140 MB, against 120 to 180 us on the
nodes. GOGC=400 saved 1 to 5 us per row at about twice the memory, and was not kept.

parquet-go adds 8.9 MB to the binary, and 2.2 MiB of file-backed resident memory to a node at start.

## Text in CSV

CSV has no null, `encoding/csv` turns CRLF inside a cell into LF (see [W54](bugs/W54-csv-cell-loses-carriage-return.md)), and spreadsheets evaluate and convert text.
Stripping every leading apostrophe on import would damage `'90s` in other people's files. So import removes only
an escape that export would have written, and a property test checks the round trip.

Of 116 generated variants of two sample files, one was misread silently: a `Total` row became a listing. It is
now rejected. Exponents, thousands separators, title rows, unknown columns and CR-only line ends stay errors
that name the cause. With 0.2.0, none of 113 variants of two other files was misread.

## Python client

CPU time in the client, 64 dimensions, one node.

| operation | first version | now | floor |
|---|---|---|---|
| `get` | 397 us | 252 us | 20 to 37 us on a bare socket |
| `search`, k = 10 | 538 us | 382 us | |
| `put` | 828 us | 574 us | |
| `put_many`, per record | 11.6 us | 11.9 us | |
| `read` with embeddings, per record | 14.2 us | 12.9 us | 5 us in `orjson.loads` |

The worst gap was in small calls. A request cost 270 to 380 us in urllib3 and 110 to 250 us in `http.client`, so
the client uses the latter. An explicit connect also tells exactly whether a write was sent. `np.fromiter` in
place of `np.array` on nested lists saves 1.2 us per embedding.

Two float32 values did not survive JSON. `-0` parses as the integer 0, so nodes write `-0.0`. `7.038531e-26` rounds
to its neighbor when parsed as float64 and then cast, which the client corrects.
