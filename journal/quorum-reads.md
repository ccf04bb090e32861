# A read barrier in one round trip to the faster peer

## Problem

On 30 machines with a round trip of 2 ms, the barriers cost about 10 ms of a search's 43, and half of a key read. A node that scans follows two of its three shards,
so a query waited for every machine of the cluster, and one slow leader held up all queries.

## Design

1. **Quorum reads.** A barrier asks both other voters for a bound, and the first answer confirms it.
2. **Commits by two followers.** Otherwise a sorted query would still wait for the slow leader, to learn the fate of the entries in flight.
3. **Several barriers in flight,** at least 1 ms apart.
4. **A read of named keys skips the entries that change other keys,** so it waits for neither a sync nor apply.

## Safety argument

An entry is *committed* here once some replica has raised its commit index over it. Every acknowledged write, and every value that a read has returned, is committed.
A read that covers all entries which were committed before it began, and returns only applied entries, is therefore linearizable.

**Terms.** The reader counts only bounds that were taken after its read began, by replicas that were then in its own term T. They are a majority, so no later term had committed anything.
The read index is not zero, so it is an entry of T, and follows every entry that an earlier term has committed.

**Commits of T, with three voters.** The leader commits with two durable copies, and the followers with both of theirs. A majority of two has either both followers, of which one
has stored any committed entry, or the leader and a follower. The leader's bound then covers its own commits, and the follower's covers those of the followers.
A former leader of T reports as a follower, which is right because it never leads T again.

**The followers' commit** is Raft's own rule: an entry of T is durable on a majority, each of which stored it in T. Every later leader has it. The rule only needs a witness, not a leader.

**Other numbers of voters.** Followers do not commit, so the leader's commit index is enough, and the majority only confirms the term. With five voters, commits by three followers would make each read wait
for any entry that one follower has, if the other two are down. A full disk on the third replica would then stop queries that continue today.

**Membership.** The reader counts the voters that it has applied. Until the next change is committed, every commit has a majority of these voters or of the previous ones, which differ by one voter, so the
two majorities intersect. If that change was committed before the read began, the same argument puts it below the read index. The reader then applies it before the barrier ends, which makes the barrier ask again.
A read of named keys refuses to skip it. A snapshot may hide changes, so it makes the barrier ask again too. Followers commit nothing from an unapplied membership entry on, so their commits
belong to one membership, and a reader with a later one has applied them.

**Raft's ReadIndex** returns the leader's commit index, which misses the followers' commits. Followers therefore use the new messages only after the leader has sent `FlagQuorumReads`, and from then on it answers a ReadIndex
with its last index. It sends the flag once it knows that the upgrade is finalized, and has committed in its term. No follower needs to know the cluster version, and a leader that is stalled by a full disk never has such followers.

**Outdated disks.** A bound promises what a vote promises. An unconfirmed replica neither sends nor receives. A confirmed one reports at least its vote floor, and nothing if that floor is of a later term.

**Skipped entries.** The reader's log ends in its current term, so it is a prefix of that leader's log, and has the committed entries up to the read index. If none of the unapplied ones names a key, the stored record is the one at
the read index. Uncommitted entries among them only make a read wait. Any command but a write, a purge or a checksum counts as changing every key.
