# H3: the repair after one lost node overfilled every survivor

**Found by** a model tester under stress.

**How it showed.** Four nodes were at 70% of their reported capacity, with 30 tags per record. After one was lost, each survivor received a replica that its index could not hold.
No node was ready, and every create was refused.

**Cause.** The reported capacity assumed that further records bring no keywords or lists, and the planner took the difference to the record count as room.

**Fix.** A node also reports its indexed records, their keyword bytes and the bytes of a row. `NodeReport.EstimateCapacity` divides the free bytes by the size of a mean record.
The planner takes that mean from the node with the most records: keys are hashed, so they are a random sample, and further records bring no more new keywords than they did.
`status` and `lagbound_record_capacity` use the node's own mean, so three quarters of it leaves the room that the documents say. The limit on creates is unchanged.

**Tests.** `TestModelCapacityCountsKeywordsAndWeightDoesNot`, `TestMeanRecordSizePredictsTheFinalCapacity`.

**Cost.** Three new fields in the peer report. The displayed capacity of a node whose records have distinct keywords or lists is lower, and is pessimistic while it has few records.
Nodes of earlier releases report no sizes, so the fix needs an upgraded metadata leader and one upgraded node with records.
A node that is much smaller than the others can still need more for keywords that many records share than the mean says.
