# B2: a burst of embeddings after cheap writes exceeded the lag bound

**Found by** a model tester of stress.

**How it showed.** After 4 s of price patches, a burst of 768-dimension listings lagged every replica by 8 to 11 s.

**Cause.** The window came from one rate of weight, which was measured on the latest writes. Weight understates an embedding's cost
beside a patch's, by a factor that depends on the dimensions and the machine. `Meter` also overstated the rate of periods above 500 ms.

**Fix.** The index times graph inserts, changed field entries and unchanged entries separately, and each replica reports a window for each.
Repeated embeddings do not count as inserts, and hinted ones count a third. The leader keeps a ledger of the unindexed work, and admits
a write while the filled fractions add up to less than one on a majority. Weight is unchanged, because it is replicated and checksummed.

**Test.** `TestLagBoundHoldsAfterAbruptChangesOfTheMix`, `TestLeaderRefusesEmbeddingsBeyondTheReportedWorkWindow` and
`TestMeterDoesNotOverstateTheRateOfLongPeriods` fail without the fix. The original case did not exceed the bound again before the fix:
on a shared machine, a put took 1.8 to 4.2 s to appear in a query before it, and 0.9 to 1.3 s after it.

**Cost.** One new field in the peer protocol. A load of 30,000 listings ran at 5,588 changes/s instead of 5,410 with 64 dimensions, and at
3,157 instead of 3,242 with 768 (single runs on a busy machine). [B5](B5-graph-window.md) adds to that.

**Limits.** The ledger is not replicated, so a new leader may admit one more window. Each shard may exceed its window by one request.
