# W640: after `recover`, a lost field returned the encodings of its values

**Found by** a model tester.

**How it showed.** The survivor had values of a new `float64` field, but not its declaration. `recovered_field_4` was an `int64`, and returned 4616752568008179712 for 4.5. The same held for `bool`, `timestamp` and `geo_point`.

**Cause.** These types are stored as integers, and only the metadata had the type.

**Fix.** Each write request carries the table of those fields' types, and the leader logs it in the entry's header until the shard's state has it. The recovery reads the tables with the values.
The table comes from the coordinator, because the leader may be the node that has missed the declaration. Updates and restores use the leader's schema.

| rejected option | reason |
|---|---|
| Let an operator set the type once | The values would be wrong until then. |
| Log the declaration in every shard during `index add` | One unavailable shard would block the field. |
| Send no entry to a follower that lacks the schema | Replication would depend on the metadata. |

**Tests.** `TestRecoverKeepsTheTypesOfLostFields` and `TestShardKeepsTheLongestTableOfLogicalTypes`.

**Cost.** Each such field adds two bytes to a write request between nodes, and to each commit. Building the table took 44 to 61 ns for each request without such a field, and 194 to 244 ns with four
(three runs on a busy x86-64 virtual machine). Only entries of version 6 hold it, so the fault remains until an upgrade is finalized.
