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

The same review of 0.6.0 added CON-22 to CON-36. Each was the fault of a document:

| id | resolution |
|---|---|
| CON-9 | The bound of `raft/` links to the limit of the log for an absent node. |
| CON-22 | The Python manual no longer forbids floats. |
| CON-23 | The rule for a put without `embedding` names its exception, a value in `embeddings`. |
| CON-24 | A put that keeps every embedding has no `embedding_changed`. |
| CON-25, CON-26 | The recovery procedure states the probability of a repeated version, and the cases in which lost nodes serve. |
| CON-27 | Three pages name the 4-bit codes. |
| CON-28 to CON-30 | The README's figures state their conditions. The capacity is a tenth above the measured size. |
| CON-31 | The `admin` role lists `fork`, `embedding` and `text`. |
| CON-32 | The formats list every part of backup manifest 4. |
| CON-33 | A fork from a running node needs an atomic snapshot. |
| CON-34 | A repair may exceed 85% if another node of the shard is as full. |
| CON-35 | `replace` removes no named embedding. |
| CON-36 | An empty node needs a member in `--join`, and a restored one may need `resume`. |

CON-1, CON-3 and CON-18 are open bugs. Their statements now link to the exceptions, which is no fix.

**Test.** None of its own: only text changed.

**Cost.** None.
