# K48: documents contradicted each other

**Found by** a model reviewer of the documents of 0.4.0, as CON-1 to CON-21.

**How it showed.** Each item was a pair of statements, of which one lacked an exception that the other had.

**Cause.** Exceptions were documented where they arise, but not beside every statement of the rule.

**Fix.** These now agree. [The others](../open-suspicions.md#documents-that-disagree) remain.

| id | resolution |
|---|---|
| CON-9, and the purges of CON-3 | [K32](K32-full-index-purge-and-change-log.md) bounds the change log, and lets a purge run with a full index. |
| The disputed replicas of CON-7 | [They refuse requests](K18-disputed-replicas-answer.md). |
| CON-10 | The comment of `CreatePurge` names the records that never expire. |
| The errors of CON-11 | The Go client's manual names `NotFound`. |
| CON-12 | The comment of `Condition` names the empty `all`. |
| CON-14 | [A facet above the scan budget is counted in parts](K48-facet-above-scan-budget.md). |
| CON-16 | The keywords of a dropped index free memory for records after a compaction, without a restart. |
| CON-17 | The operations manual uses the fault model's definition of a repair, and recommends `verify` after it. |
| CON-19 | [An export keeps a payload's line breaks](K48-export-loses-line-breaks.md). |

**Test.** None of its own: only text changed.

**Cost.** None.
