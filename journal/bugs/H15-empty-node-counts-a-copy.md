# H15: an empty node joined although a shard had no majority

**Found by** a model tester who followed up leads.

**Symptom.** One node ran on a copied directory, and waited for a second. That one started once on an empty directory and joined, which retired its intact data. Two shards stayed down.

**Cause.** A join counted every node that sent a report toward the majority. A later change excluded fenced replicas, but not unconfirmed copies, which do not vote either.

**Fix.** A node that awaits a confirmation counts as down. A diverged replica still counts, because it votes.

**Test.** `TestEmptyNodeDoesNotRelyOnAnUnconfirmedCopy`.

**Cost.** In that state the empty node waits until the old directory returns, or until `recover`.
