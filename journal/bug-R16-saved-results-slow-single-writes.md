# R16: steady single writes lose half their throughput (open)

**Found by** a model tester of release 0.4.0.

**How it showed.** A steady 8,000 single writes a second with idempotency keys fell to 3,500 within 13 minutes.

**Cause.** Each write looks its key up among the saved results, which outgrow their cache.

**Why it is open.** It is a loss of speed, and has not been shown to break the lag bound or a catch-up. No fix was tried.

**Test.** `test/knownbugs/scripts/r16_saved_results_slow_single_writes.py`, which is expected to fail.
