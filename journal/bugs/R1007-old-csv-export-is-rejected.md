# R1007: `import` rejects some CSV exports of 0.4.0

**Status:** open. It was a known issue without a test. **Reproduced by** a model developer.

**How it showed.** An export of 0.4.0 had the id `id`. The import took that row for a header, and imported nothing.

**Cause.** That release does not escape the cells that `import` now rejects as signs of a damaged file, as in [W99](W99-byte-order-mark-becomes-part-of-id.md).

**Why it is open.** Such an export has no mark that tells it from a damaged file.

**Test.** `r1007_old_csv_export_is_rejected.py`.
