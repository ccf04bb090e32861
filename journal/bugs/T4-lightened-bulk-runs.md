# T4: the runs with bulk records were lightened, and three had no verdict

**Found by** a model reviewer of the tests' history.

| commit | outcome |
|---|---|
| eb6f559, hot ids rotate every 5 s | Reverted. External runs keep their 10 s. |
| 3ceb649, one restore and fewer late feeds | Reverted. |
| 75f0564, one dropped index at a time | Odd seeds overlap drops again. That refuses nearly half of the queries that get an answer, so even seeds do not. |
| 9f3bf56, a timeout for each attempt of the load | Kept. One request to a node without power used up the whole wait, whose limit is unchanged. |

**Verdicts.** The seeds ran in `TestExternalClusterOnLocalProcesses`, with `-duration 3m -recovery-timeout 3m`. These are not the original runs: the faults are kills and pauses on one machine,
and there was disk space only for fewer than 1,150,000 bulk records. Runs of seed 93 at that size and of seed 82 with 450,000 were ended for disk space, without a verdict.

| seed | bulk records | further records for splits | acknowledged writes | answered queries | result |
|---|---|---|---|---|---|
| 82 | 250,000 | 232,277 | 644,764 | 41,874 | passed |
| 83 | 250,000 | 338,070 | 816,611 | 45,293 | passed |
| 93 | 450,000 | 373,236 | 1,036,366 | 36,950 | passed |

**Independent check,** by a model tester who did not write the change. From the diffs, the lighter parts of eb6f559 and 3ceb649 are reverted exactly, and no run is lighter than before this change.
Even seeds remained lighter than before 75f0564, until [a later review](../review-of-fault-tests.md). `TestExternalClusterOnLocalProcesses` has a higher memory limit only with bulk records.
The deletion of unused backups missed most of them, which cost only disk space, and is corrected. The runs were not repeated.
