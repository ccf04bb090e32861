# EXC-69: an export has no delete markers (open)

**Found by** a model's review of the manual.

**How it shows.** Delete `m1` with source version 7, export, and import into another cluster. A late put with source version 5 then creates `m1` there.

**Cause.** An export is a series of queries, which return only records. Import has no form for a delete.

## Attempt

A prototype read the markers with `ReadBackup`, and sent each to the target as a delete with its source version and `if_version` 0.
The late put was then skipped. The condition is needed: without it, the marker removed a record that the target had without a source version, and an import never deletes.
So both ends work. What failed is a place for the markers in the file. Each form was added to a real export of one record:

| form | import of 0.6.0 | other readers |
|---|---|---|
| A JSON line with `"deleted": true` | exits with 1 | pandas, pyarrow and `json.loads` return 2 records |
| A JSON line without an id | exits with 1 | 2 records |
| A JSON line with only `id` and `source_version` | creates the deleted record | 2 records |
| A JSON comment line | exits with 1 | All three fail. |
| A JSON line of tabs and spaces that encode markers | ignores it | `json.loads` of each line fails. |
| A CSV comment line | not run | pandas and `csv.DictReader` return 2 records |
| A CSV line of white space | not run | `csv.DictReader` returns 2 records |
| Parquet's footer metadata | not run | pyarrow reads 1,000 markers, and refuses the file with 5,000,000, which 58 deletes a second leave in a day. |

Two forms were not built. White space at the end of a record's line has no place in an export without records, or in CSV, and `jq` removes it silently.
A second file does not exist for standard output, and is lost silently when only the export is copied.

## Why no default can work

- Readers take every row of JSON Lines or CSV for a record, and the manual promises exactly the matching records. A reader that took a marker for a record would itself bring the deleted record back.
- Only `ReadBackup` returns markers. It needs the `admin` role, and an export needs `read`, so jobs with a read token would fail or still lack the markers.
- A marker has no fields, so `--filter` cannot select it. A filtered export would disclose every deleted id.

What remains is an option that writes another format, with a call that lists markers for the `read` role. That is a feature, and the default would keep this bug.

**Workaround.** Backup and restore keep the markers. The prototype's steps are in [the guide](../../docs/guides/source-versions.md#deleted-ids).

**Test.** `e69_export_omits_delete_markers.py` is expected to fail.
