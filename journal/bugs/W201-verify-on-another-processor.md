# W201: `verify` reported stale entries after a move to another processor

**Found by** a model tester, who restarted a node with AVX2 hidden.

**How it showed.** `verify` counted 5 to 9 of 60,000 records as stale. The records and the search results were right.

**Cause.** `IsRowValid` encoded each row of a cell again, and compared bytes. The AVX2 kernel sums in eight lanes with fused operations, and the portable one serially,
so about one row in 10,000 rounds a factor the other way. A residual next to zero can also get the other sign.

| option | verdict |
|---|---|
| Leave the factors out of the comparison | Not chosen. A wrong factor hides a row from searches, which is what `verify` must find. |
| Give all kernels one order of operations | Not built. Checkpoints from the present portable kernel would become stale, and the compiler fuses operations differently on arm64. |
| Allow each factor one unit in the last place | Not enough by analysis. The offset is computed from the rounded scale, and its terms cancel. |
| After a mismatch, check that the stored record is a possible rounding | Chosen. Rows that match cost nothing more, and encoding is unchanged. |

**Test.** `TestRowsStayValidWithOtherKernels` finds 7 of 30,000 rows invalid on 0.5.0. It also requires that a changed code, scale or offset is still found. No arm64 machine was tried.
