# U34: `status` showed no fault while a replaced node did not yet vote in the metadata group

**Found by** a test that killed a node right after a replacement, and so lost the group's majority.

**Cause.** `status` lists only the data shards, and warned of the metadata group only once it had lost its majority.

**Fix.** It warns of `under-replicated metadata`, and names the nodes that have yet to vote. `/readyz` had no gap: a replacement is in the group's target from its admission on, so it is not ready before it votes.
`verify` compares data, and says nothing about voters.

**Test.** `TestReplacedMetadataVoterHasAWarningUntilItVotes`.
