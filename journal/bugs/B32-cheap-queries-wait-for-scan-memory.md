# B32: cheap queries waited behind long scans for scan memory

**Found by** a model tester of the fix of [B30](B30-wide-filter-blocks-builder.md).

**How it showed.** One node of 512 MiB held 300,000 records with 64 tags, and 12 clients counted with an `$or` of `not_in` lists. A query for one price then took a median of 0.5 s
instead of 2 ms, and up to two thirds of such queries got `OVERLOADED`. With 32 processors that took 16 lists of 50 values or 2 of 1,000, and with 4 processors 4 lists of 1,000.

**Cause.** B30 kept a quarter of the scan memory only from reads above 2 MiB. Several long reads below that size still took all of it.
A read above that size waited for its memory in a short slot, and 4 processors have only 3 of those.

**Fix.** The three quarters now limit every read from the moment that it becomes long, and the helpers of a divided scan. A read that would have to wait for that memory ends,
and is repeated in a long slot, as it already was when no long slot was free. In the three cases the cheap queries take a median of 2 ms, and none is refused.

**Tests.** `TestLongReadsLeaveScanMemoryToCheapOnes`, `TestScanHelpersLeaveScanMemoryToCheapReads` and `TestReadWithoutScratchMemoryIsRepeatedInALongSlot`.

**Cost.** Fewer long reads run at once. In single runs of 6 s on an overloaded machine, the case of 16 lists answered 22 wide counts instead of 41 and 46, and that of 2 lists 65 instead of 48 and 73.
A read above 2 MiB that finds its memory taken now also waits for a long slot.
