# T5: the checker and two tests accepted too much

**Found by** a model reviewer of the tests' history.

| gap | what is checked now | tests |
|---|---|---|
| Any facet could be in `incomplete_facets`. | Only one with at least 1,000 values. A complete one omits no tied value that sorts earlier. This led to [R45](R45-incomplete-facet-after-deletes.md). | `TestFacetsAreChecked` |
| Only the length of `missing_shards` counted, and partial facets had no lower bound. | An omitted record is in a listed shard, and not in a child that had split off before the call. The simulation sends partial queries too. | `TestMissingShardsAreChecked` |
| No history had `like_id`. | Each page is right for an embedding that the record had during the call, and omits it. A refusal matches its state. | `TestLikeIDIsChecked` |
| The fixture's store could hold the last writes. | They are only in the Raft log. | `TestWriteFixture` |

`TestPlantedBugs` detects a new bug for each of the first three.

The API does not give a shard's range, so children's ranges come from the nodes' logs. `TestExternalCluster` has no logs, and there a listed child still excuses
one initial shard. An unconfirmed list may lack children, which is W16.

**Restored later.** The lower-memory-limit test still waited 2.5 s before its create. Without the wait, 1 of 12 runs got `CAPACITY_EXCEEDED`. In 28 further runs with retries,
2 were refused once, and succeeded within 16 ms. `status` asks the nodes, while the leader takes its limit from polled reports. Closing that window needs a poll
before each write to a full shard, which the fix of [T10](T10-create-refused-below-capacity.md) added. The wait is gone.

**Independent check,** by a model tester who did not write the change. The checker is at least as strict as before. The one case that it used to accept in its tests, an incomplete facet of two values, is now a violation.
Its tests fail if the check of ties, of incomplete facets, of split children or of `like_id` pages is disabled. The fixture test only gains an assertion.
The lower-memory-limit test is unchanged, and so remains weaker than without its wait.
