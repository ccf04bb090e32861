# R1007: `import` rejects some CSV exports of 0.4.0

**Status:** open. It was a known issue without a test. **Reproduced by** a model developer.

**How it showed.** An export of 0.4.0 had the id `id`. The import took that row for a header, and imported nothing.

**Cause.** That release does not escape the cells that `import` now rejects as signs of a damaged file, as in [W99](W99-byte-order-mark-becomes-part-of-id.md).

**Why it is open.** Such an export has no mark that tells it from a damaged file.

**An attempt, which was undone (3afa1266).** The rows of an export ascend by the hash of their ids, so the reader accepted those cells in rows with that order. It imported 3,000 fuzzed records of 0.3.0 and 0.4.0 exactly.
But a wrong encoding keeps the order too. A model tester (W1164) passed a current export through one, and all 200 damaged rows replaced intact text, with exit status 0. A refusal that names its cause is better.

**Test.** `r1007_old_csv_export_is_rejected.py`.
