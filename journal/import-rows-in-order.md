# An import equals one import for each row

## Problem

Import combined the rows of an id in a batch into one operation, before it knew the stored record. A rejection then hit valid rows (R91), a put bypassed the check that
protects an embedding (L301), and a row was dropped as outdated although the newer one was rejected (W630). The result depended on the distance between the rows.

## Options

| option | why not, or result |
|---|---|
| More conditions for combining | Each check that a node makes against the stored record needs a copy in the importer. Three were missing. |
| End the batch at a repeated id | Exact, but a file with two adjacent rows for each id gets batches of two rows, each with a synced checkpoint. Not built. |
| Split a rejected update afterward | Tried for R91. The checkpoint had one outcome for all rows, which caused [L130](bugs/L130-resume-repeats-split-row.md). |
| Send every row, and let the node apply those of an id in order | Chosen. The importer no longer predicts the node. |

## Design

A node refuses the operations that follow a failed one on its id, so a batch is written in *rounds*, each under its own idempotency key. The rows after a rejected one wait
for the next round. A node evaluates a failed operation again when it is repeated, so a rejected row could succeed after its successors. The checkpoint is therefore saved between
rounds, and its version 3 has an outcome for each row, the causes of rejections and the round. Rows with an unknown outcome repeat their round whole,
because a key identifies an operation by its index among those on its id.

A merge of `--payload-columns` is conditional on the version that it read, so a request holds only one for each id. An unconditional successor would be faster,
but a node may apply the rows of an id in several log entries, and an edit between them would be lost. Rows without source versions are instead
[combined into one conditional write](bugs/R660-import-of-repeated-merges-is-slow.md).

## Test

`TestImportEqualsOneImportForEachRow` runs on a real node, in six modes, with none, some or all rows versioned. The stream ends at random rows, and writes are refused in part, lose
their responses or crash the importer. Records, rejections and counts must equal those of one import for each row, and versioned rows must give the same records in reverse order.
It has 72 seeds, passed 900, and fails on 0.6.0. It found one fault of the first design: a repeated, outdated merge had another `if_version`, and was counted as applied.

## Cost

Three nodes and the importer shared 8 cores of a busy machine. The releases alternated, with three runs each.

| file | 0.6.0 | now |
|---|---|---|
| 50,000 distinct ids | 0.85 to 0.93 s | 0.77 to 1.05 s |
| 50,000 rows with source versions and Zipf-distributed ids | 0.86 to 1.2 s | 0.87 to 1.01 s |
| A repeat of 50,000 rows with source versions, which are [compared with their records](import-defaults.md) | 0.75 to 0.95 s | 1.23 to 1.66 s |
| 20,000 distinct ids with `--payload-columns` | 0.41 to 0.68 s | 0.47 to 0.83 s |
| 20,000 rows with Zipf-distributed ids and `--payload-columns` | 0.92 to 1.19 s | 16.2 to 19.2 s, before they were combined |

A checkpoint of 0.6.0 is refused if an unfinished batch repeats an id, or if the rows now decode differently.
