# R47: a read of a disputed shard named only a node that was down

**Found by** a model developer.

**How it showed.** Two replicas differed, and the third was stopped. A key read failed with "connection refused", and did not mention the dispute.

**Cause.** A read reported the error of the last node that it asked, and it asks a node that is down last.

**Fix.** The error starts with the reasons of the replicas that refused that range.

**Test.** `TestDivergedLeaderIsReplaced`.

**Cost.** Longer messages.
