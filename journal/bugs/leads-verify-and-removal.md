# Leads: `verify` with a full index, and removals from stale metadata

A model developer followed up both, and changed nothing.

**`verify` hangs if a replica's index is full.** One of three nodes with 300,000 records was restarted with memory for about 37,000. HTTP answered `UNAVAILABLE`
after 16 s, and the command failed after 47 s. Both named the node, its shards and the remedy. The time is that of the node's retries, within the client's 30 s of retries.

**Metadata that is stale by a whole move authorizes a removal.** One upgraded node among six of 0.4.0 was down while its shard replaced it and one more voter.
It returned while two, or all three, of the current voters were down. It kept its replica in both runs until they had returned, and no record was lost.
It had received the current metadata first, so the runs did not reach the suspected state.

By the code, the voters in the metadata decide only if no peer reports a history, which means that all that answer run 0.4.0 or earlier. They only complete a removal that
the group has committed, after which those releases destroy a replica unchecked. A loss would need `recover` to undo that removal between two checks, on a node whose metadata is stale.
