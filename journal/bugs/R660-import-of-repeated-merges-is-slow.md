# R660: with `--payload-columns`, each repeated row took a request

**Found by** the author of [the change that caused it](../import-rows-in-order.md). No release has it.

**How it showed.** 20,000 rows with Zipf-distributed ids took 16 to 19 s, instead of about 1 s in 0.6.0.

**Cause.** A merge is conditional on the version that it read, so the next row of its id waited for another round and a synced checkpoint.

**Fix.** `combineMerges` sends the rows of an id without source versions as one conditional patch. The condition makes this exact, unlike the combining of 0.6.0,
because the importer has read the record to which the rows apply. It validates the record after each row. If one is invalid, or the node rejects the patch,
nothing was applied, and the rows take a round each. That round has a new key and a saved checkpoint, so [L130](L130-resume-repeats-split-row.md) does not return.
Before the rows are separated, a write with an impossible `if_version` shows whether an earlier attempt applied them.

**Not chosen.** The first row could carry the whole merge, and the others only their fields. A rejected later row would then have changed the payload.

**Test.** `TestImportCombinesTheMergesOfAnID` and `TestImportEqualsOneImportForEachRow`. On three real nodes, imports that were killed about 40 times each,
beside a client that edited the busiest payload, lost no edit and gave the expected records.

**Measured** on 8 cores of an overloaded machine, alternately: 2.0, 1.7 and 2.7 s for 0.6.0, and 2.0, 1.4 and 3.7 s now. One run before the fix took 81 s.

**What remains.** Repeated rows with source versions still take a round each. In 0.6.0 each ended its batch: one run took 138 s there, and 69 s now.
