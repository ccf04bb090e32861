# B36: embeddings with an offset exceed the lag bound after cheap embeddings

**Found by** a model tester of the core. It is open, and no fix was tried.

**How it showed.** One node with `l2` and 1,536 dimensions took 20,000 embeddings of low intrinsic dimension, and then embeddings with a common offset from four writers.
The index lagged by 8.8, 10.5 and 10.7 s, and by 0.7 s without the offset. Four similar cases with 768 dimensions lagged by 4.1 to 4.6 s.

**Cause.** From the code: admission allows 0.75 s of inserts at the measured rate, which covers a cost ratio of 6.7.
Extended codes take up to 6 of that, and the rate also depends on the intrinsic dimension. So the fix of B5 is incomplete.

**Test.** `b36_costly_embeddings_exceed_lag_bound.py` is expected to fail.
