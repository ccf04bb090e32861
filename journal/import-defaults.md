# Defaults of import that could lose data

A review of the manual listed three defaults under which an import loses data or does nothing.

## An edited export changed nothing (fixed)

Its rows have the source versions of their records, so the cluster skipped them, and the import exited with 0. A source version identifies one state of a row.
`verifySkipped` now reads the record of each skipped row, and rejects the row if the source versions are equal and the values differ. It compares stored encodings,
so a rounded point or float16 is no difference. `TestEditedRowWithTheStoredSourceVersionIsRejected` shows it.

The cost is a read for each skipped row. A repeat of old rows also exits with 1 if a write without a source version has since changed a value that they set,
[but it does not stop there](bugs/R661-repeated-snapshot-stops-at-unchanged-rows.md).
An edited row whose record has a higher source version is still skipped, because it equals a late event.

## `null` from pandas, and a next job with the same rows (no reader can tell)

`to_json` writes `{"id":"m1","price":null}` for a missing price. `jq -c` writes the same bytes for a price that is to be cleared. Keeping the value would silently ignore every intended clear, and
refusing the row would leave the format without a way to clear. So `null` keeps the meaning that it has in the API.

A pipe delivers the same bytes and the same end for the repeat of a failed pipeline and for a next job with equal rows. One must be skipped and the other applied, and only the caller
knows which. It says so by removing the checkpoint or omitting `--resume`. Every stream that differs [is now refused](bugs/L522-resumed-pipe-with-another-first-row.md).

## Late events and deleted ids

- An event that is later than the retention cannot be stopped without keeping a marker for every id that was ever deleted. No bounded disk holds those, so the retention is a setting.
- A patch of only the changed columns cannot converge with one source version for each record, because a late patch does not say which of its columns a newer one has set. That needs a version for each field.
- **Open:** an export has no delete markers, so after its import a late event creates a deleted record again.
  [Every form of a marker that was tried](bugs/EXC-69-export-omits-delete-markers.md) breaks a program that reads exports, or is a new option.

## Files as people save them

121 variants of a CSV and a JSON Lines sample were imported, with other delimiters, encodings, line ends, titles and number forms. None was misread. 28 were rejected,
such as those with a decimal comma, a title above the header or an unknown column.
