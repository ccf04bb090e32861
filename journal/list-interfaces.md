# Lists and new filters at the interfaces

## Requests that reach an old node

Release 0.3.0 discards unknown protobuf fields. `{"exists": true, "not_in": ["a"]}` would become `not_in` alone, and a purge would also delete the
records without the field. A list that was sent for a keyword field would clear it. HTTP refuses unknown keys, and `$id` and `$or` are undeclared fields.

| option | verdict |
|---|---|
| Make `exists` and `all` kinds of `Value`, which 0.3.0 refuses as null | Covers every gRPC client, but distorts the API for good, and does not help writes. |
| Ask each node for its release | A node can be replaced between the question and the request. |
| Echo the features in the response | Too late for a purge or a write. |
| A reserved key that 0.3.0 refuses as an undeclared field | Chosen. The Go client adds it. A program with generated stubs must add it itself. |

Nodes now refuse unknown fields of a condition or a value, so no later release needs such a key.

The first version cloned the request to add the key. For an `$or` of 16 x 1,000 values, the client then took 15.3-16.1 ms of CPU time, against
5.4-6.0 for the generated stub. With a shallow copy it takes 5.7-5.9. A put with three lists went from 13.0-14.3 µs to 11.7-13.3 (three alternating runs each).

## Choices

- A list keeps its order, its duplicates and `[]`, so that every copy is exact. Filters treat `[]` as absent.
- The API refuses a string for a list, because a read would return another type than was written. `import` accepts it, as it does an integer for a keyword.
- An empty `$or` is an error: a caller could mean either everything or nothing.
- In a file, `41,5` may be one size or two, so it is rejected unless `--list-separator` is given.

Of 100 generated variants of a CSV and a JSON Lines file with lists, one gave another result without a warning: a no-break space inside a keyword was kept, as in any keyword.

## Cost by interface

CPU time in µs of the client + the node. One run, on one node with 4 processors of a busy machine, with up to 60,000 records. HTTP sends prepared
bytes and parses nothing. Lists are three fields of that length. Files have embeddings of 64 dimensions, and imports and writes repeat stored values.

| per record | no list | 3 keywords | 64 keywords |
|---|---|---|---|
| write, gRPC stub | 5 + 10 | 8 + 24 | 23 + 137 |
| write, Go client | 7 + 11 | 13 + 23 | 31 + 139 |
| write, HTTP | 1 + 12 | 1 + 18 | 1 + 127 |
| write, Python | 11 + 14 | 12 + 19 | 33 + 108 |
| query, gRPC stub | 5 + 7 | 13 + 8 | 43 + 27 |
| query, Go client | 6 + 5 | 12 + 8 | 41 + 25 |
| query, HTTP | 1 + 5 | 1 + 7 | 3 + 27 |
| query, Python | 3 + 6 | 6 + 9 | 36 + 29 |
| import, the three formats | 17-24 + 16 | 26-37 + 27 | 83-87 + 131 |
| export, JSON Lines | 16 + 9 | 24 + 12 | 64 + 30 |
| export, CSV | 20 + 6 | 35 + 9 | 117 + 28 |
| export, Parquet | 26 + 7 | 47 + 9 | 157 + 38 |

| per count | gRPC stub | Go client | HTTP | Python | command |
|---|---|---|---|---|---|
| one element | 280 + 330 | 310 + 420 | 150 + 310 | 210 + 320 | 49,000 + 2,600 |
| `$or` of two | 340 + 500 | 330 + 420 | 150 + 340 | 200 + 370 | 53,000 + 3,300 |
| 1,000 ids | 920 + 2,700 | 950 + 2,700 | 340 + 2,200 | 530 + 2,300 | 54,000 + 4,800 |
| `$or` of 16 x 1,000 | 6,500 + 31,000 | 6,900 + 34,000 | 650 + 30,000 | 1,400 + 27,000 | 68,000 + 36,000 |

A command's time is the start of the process, as in 0.3.0. The profiles of the CSV and Parquet writers have no dominant part.
