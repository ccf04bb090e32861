# R1004: slow syncs on a majority lower a shard's capacity

**Status:** open. It was a known issue without a test. **Reproduced by** a model developer.

**How it showed.** With syncs of 200 ms on two of three nodes, 31 of 900 batches of 50 puts were refused at 90 a second. None was without the delay.

**Cause.** Uncommitted writes count toward the admission window and the request memory.

**Why it is open.** Exempting them (d5efe4a9) gained nothing beyond noise, and raised the highest lag from 1.5 to 4.4 s in three alternating runs. It was undone.

**Test.** `r1004_slow_syncs_lower_capacity.py`. It depends on the load of the processors: one later run on three cores had no refusal.
