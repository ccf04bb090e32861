# One record format for text, named embeddings and new field types

## Problem

Three limits blocked every planned kind of data. A value's type has 2 bits, and all four values were taken. An item had exactly two parts.
Field IDs end at 64 and are never reused, so each replaced embedding would have used one up. A change had to leave stored records readable in place,
and a node had to write only 0.5.0's bytes until finalization, with equal digests and checksums.

## Decisions

| question | chosen | rejected |
|---|---|---|
| New value types | The 2 bits stay the physical type, and the schema has the logical one. Indexes, filters, cursors and apply do not change. | A wider tag changes every stored field and every filter. |
| IDs that do not run out | Parts have their own 32-bit IDs. A field is never undeclared, so its ID is already permanent and dense. | One ID space with a table of positions adds a lookup to each `FieldSet` and peer report, for IDs that only embeddings consume. |
| Element type | 4 bits of the part's ID, so it costs no byte, and survives the loss of the metadata | A byte in each value moves float32 values off their alignment, and defeats the packing of blobs. |
| The first embedding and the payload | They keep their fixed slots. The store treats all parts as one list, and the slots are a detail of `partList`. | A second, uniform encoding gives one record two forms. Its digest and its fingerprint would then depend on when it was written. |
| Small values of other parts | Always blobs | Inline values: an item has 32 KiB, of which the largest record leaves about 700 bytes. A price edit would also copy them. |
| Text | One part for all text fields. A patch of one of them reads that part, and logs all of it. | A part per field: the index scores all fields together, and 64 pointers do not fit in an item. |

The version gate needs no check in the store. An optional member exists only if an operation had one, and such an operation requires entry version 5.

## Field types

`record.LogicalType` names a type, and one file of `base/fieldtype` converts it. No file of the index, the store or apply changed for `float64`, `bool` or `timestamp`.
The JSON decoder has no schema, so it reads every string as a keyword and every number as an int64 if it can be, and the type converts them.
An error then quoted `1e3` as `1000.0`, which the conformance tests caught, so a number in any but the shortest form keeps its text, as `json_number`.
A facet of a `bool` is a range facet with the boundary 1.

The change feed promises all fields after each change, but a price edit logs no text.

| option | result |
|---|---|
| Log a pointer to the unchanged text | Exact, but each retained price edit would keep an old blob segment from the cleaner. |
| Return the text only for a record's newest change, like the payload | A busy record's changes would nearly all lack their text. |
| **The record stores the version at which its text was set** | A few bytes for records with text. A change lacks its text only if that was replaced or deleted since, and is then `superseded`. |

The first version of the format lacked that member. Following one type through to the feed found it.

The 16-bit tags in cells treat a `float64` as an integer. After a column's first value of 0, they resolve only a factor of 2 to 4 (computed).
A tag only discards candidates early, so this costs time in a filtered search, which was not measured, and never changes a result.

## What later features add

Flags are uvarints, so none of these changes an existing encoding.

| feature | addition |
|---|---|
| Source versions | Records and operations already hold one, and apply stores and keeps it. The comparison needs a saved result for "not applied". Remembered deletes belong with the saved results, which are outside the directory's memory and expire by logged time. |
| Increments | A member of `Extensions` with a `Fields` of amounts |
| `committed_at`, `created`, `purge_id` | One flag of a change each. The time must come from the entry's header. |
| Dropping an embedding | A command that records the part's ID in the shard's state, and then removes it from keys in batches, as a purge does. An operation can already remove a part. |
| A default embedding other than part 0 | A member of `Extensions` that names the part for `ProtectEmbedding` |
| The Raft log as the blob | An operation holds each part verbatim and contiguously, and items and changes hold only pointers. A patched text is the exception, because apply computes it. |

## Measurements

`TestPriceEditNeitherReadsNorWritesParts` counts the bytes at the file system. With four parts of 4 KiB, a price edit and the scan of its change read about 150 bytes and write about 270.
