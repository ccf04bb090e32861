# Large responses

## Problem

A read, query or search may return 1,000 records of up to 97 KiB each. One request could hold 21.7 MiB
at a 512 MiB limit, so 1,000 records with 64 KiB payloads got HTTP 413, although the request was within
every limit of the interface.

## Options

Only the last was built.

| option | why not |
|---|---|
| A larger request budget | 95 MiB for one request is a fifth of the node's memory, which the index would lose. |
| Stream in rounds, reading each round when the client is ready for it | Right for `read`, where each id is linearizable by itself. A query or search knows its order only after it has validated every candidate. A second read can find a newer version that no longer matches or sorts there, when earlier records are already sent. A shard's failure would also come after the status 200. |
| Page inside the HTTP server | A search has no cursor, and a record that is edited between pages can appear twice. |
| **Spill validated records to a file** | Chosen. |

Once a request holds an eighth of the request memory, the coordinator writes each further record to an
unlinked file and keeps its rank and an empty placeholder. The HTTP server loads one record at a time
while it encodes. Validation and every error still precede the status line, and small responses never
touch the disk. If the file cannot be written, records stay in memory up to the earlier limit, so a full disk
fails no request that used to succeed.

gRPC keeps the limit. A unary response is one message, which grpc-go takes as buffers in memory. Mapping a
file instead would need unmapping, and grpc-go does not report when it drops the buffers of a closed connection.

## Result

`go test ./test/conformance -run Largest -v`: 1,000 records with 64 KiB payloads and 4,096 dimensions, four
concurrent requests of each kind on three 512 MiB nodes. All return 200 with whole records in order, and the peak
RSS was 115 to 127 MiB (one run, on a loaded 32-core AMD EPYC VM).
