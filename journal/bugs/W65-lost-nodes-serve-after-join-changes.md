# W65: lost nodes keep serving after a copied survivor's `--join` changes

**Found by** a model tester of [the rule for copied directories](../lost-nodes-and-copies.md), which caused it. 0.4.0 does not have it.

**How it showed.** n0 was moved by copying, and recovered with n1 and n2 in its `--join`. It restarted with host names in place of their IP addresses.
They returned with n0 in their `--join`, and served a record whose delete it had acknowledged.
They also kept serving in these cases, but not on 0.4.0:

- They returned at new addresses, which had replaced the old ones in the survivor's `--join`.
- Its `--join` gained them between an interrupted `recover` and its repetition.
- It was copied while the cluster was healthy, and confirmed by all voters. It later changed only its address, and its `--join` gained them after the recovery.

**Cause.** `listRecoverySeeds` keeps only the strings that are in both the current `--join` and `recovery-addresses`. A repeated `recover` records nothing for banned nodes, and a confirmation does not remove the file.

**Fix.** The rule, commit fb080b87, was undone.

**Test.** `TestLostNodesJoinACopiedSurvivorWhoseJoinChangesToHostNames` fails with that rule. The tester's reproduction passes.

**Cost.** The bugs that the rule had fixed are open again.
