# A read barrier in one round trip to the faster peer

## Problem

On 30 machines with a round trip of 2 ms, the barriers cost about 10 ms of a search's 43, and half of a key read. A node that scans follows two of its three shards,
so a query waited for every machine of the cluster, and one slow leader held up all queries.

Timers in three local nodes, behind a tunnel with a round trip of 2.6 ms, showed three waits. They had 4,000 changes of `churn`, 400 queries and 400 key reads a second on four shared cores.
Cells are the mean and p99 in ms, from one run of each build, for a follower's barrier of a sorted query.

| | for the barrier in flight | the round trip | for apply | all |
|---|---|---|---|---|
| before | 1.7, 10.7 | 5.1, 13.3 | 1.2, 9.8 | 8.0, 21.7 |
| after | 0.1, 1.9 | 4.2, 11.1 | 0.6, 6.3 | 5.0, 14.9 |

A leader's barrier was nearly as slow. The log's sync and the appends on the same stream were not separated from the round trip.

## Design

1. **Quorum reads.** A barrier asks both other voters for a bound, and the first answer confirms it.
2. **Commits by two followers.** Otherwise a sorted query would still wait for the slow leader, to learn the fate of the entries in flight.
3. **Several barriers in flight,** a third of a round trip apart, and at least 1 ms.
4. **A read of named keys skips the entries that change other keys,** so it waits for neither a sync nor apply.

## Safety argument

An entry is *committed* here once some replica has raised its commit index over it. Every acknowledged write, and every value that a read has returned, is committed.
A read that covers all entries which were committed before it began, and returns only applied entries, is therefore linearizable.

**Terms.** The reader counts only bounds that were taken after its read began, by replicas that were then in its own term T. They are a majority, so no later term had committed anything.
The read index is not zero, so it is an entry of T, and follows every entry that an earlier term has committed.

**Commits of T, with three voters.** The leader commits with two durable copies, and the followers with both of theirs. A majority of two has either both followers, of which one
has stored any committed entry, or the leader and a follower. The leader's bound then covers its own commits, and the follower's covers those of the followers.
Once all three have reported, the lower of the followers' bounds is enough, because their commits need both. The read index then falls.
A former leader of T reports as a follower, which is right because it never leads T again.

**The followers' commit** is Raft's own rule: an entry of T is durable on a majority, each of which stored it in T. Every later leader has it. The rule only needs a witness, not a leader.

**Other numbers of voters.** With four or more, the followers commit only what *all* of them have stored. Any one follower's bound then covers those commits, so with the leader's bound the lowest of the others is enough.
Without the leader, the highest bound of a majority is, because that majority shares a replica with the majority of each commit. With three voters these are the rules above. With fewer, followers do not commit.
Commits by any three followers of five were rejected: each read would wait for any entry that one follower has, if two others are down. A full disk on the third replica would then stop queries.
A reader whose index exceeds its own log asks the other followers to report that entry, since only the follower with the highest bound has shown it.

**Membership.** The reader counts the voters that it has applied. Until the next change is committed, every commit has a majority of these voters or of the previous ones, which differ by one voter, so the
two majorities intersect. If that change was committed before the read began, the same argument puts it below the read index. The reader then applies it before the barrier ends, which makes the barrier ask again.
A read of named keys refuses to skip it. A snapshot may hide changes, so it makes the barrier ask again too. Followers commit nothing from an unapplied membership entry on, so their commits
belong to one membership, and a reader with a later one has applied them.

**Raft's ReadIndex** returns the leader's commit index, which misses the followers' commits. Followers therefore use the new messages only after the leader has sent `FlagQuorumReads`, and from then on it answers a ReadIndex
with its last index. It sends the flag once it knows that the upgrade is finalized, and has committed in its term. No follower needs to know the cluster version, and a leader that is stalled by a full disk never has such followers.

**Outdated disks.** A bound promises what a vote promises. An unconfirmed replica neither sends nor receives. A confirmed one reports at least its vote floor, and nothing if that floor is of a later term.
One of its own reads [lowers that limit](bugs/R810-rebooted-full-followers-stop-reads.md).

**Skipped entries.** The reader's log ends in its current term, so it is a prefix of that leader's log, and has the committed entries up to the read index. If none of the unapplied ones names a key, the stored record is the one at
the read index. Uncommitted entries among them only make a read wait. Any command but a write, a purge or a checksum counts as changing every key.

## Checks

`TestReadsCoverEveryEarlierCommit` runs real replicas under a seeded scheduler, with partitions, crashes, stalled syncs and apply, promotions, demotions and a late finalization, on 3 to 5 nodes.
Each read must cover the highest commit index that any replica had at its start. Of 16 planted bugs, 200 seeds found 12. Scripts in `quorum_read_test.go` cover the other four:
Raft's ReadIndex without the last index, no vote floor, a bound of zero, and the leader's bound alone after the third answer.

The simulation found three planted bugs within 48 seeds: a read without any peer, a read that ignores one of its two bounds, and one that skips the entries of its own keys. They are in `TestRevertedFixes`.
The history harness found no violation in two runs of 50 s on 15 nodes, one with joins, decommissions and slow disks.

## What each part gains

Three nodes on four cores of a shared AMD EPYC VM, behind the same tunnel. Each was stopped for 15% of the time, in random bursts of 10 ms, as by a busy host.
The load was 4,000 field edits, 150 searches, 150 sorted queries and 600 key reads a second, open-loop. Cells are the mean barrier in ms, in three alternating runs. Other work on the machine moved single runs by a third.

| | whole shard | named keys | p99, whole shard |
|---|---|---|---|
| none | 12.5, 10.5, 15.9 | 12.9, 10.3, 15.7 | 54, 51, 60 |
| only quorum reads, with the followers' commits | 9.4, 6.7, 9.5 | 9.1, 6.8, 9.5 | 37, 32, 40 |
| only several in flight | 7.8, 6.9, 11.4 | 7.6, 6.9, 11.2 | 47, 37, 53 |
| only skipped entries | 9.3, 9.8, 12.8 | 8.8, 9.1, 12.1 | 43, 56, 48 |
| all but the followers' commits | 7.0, 5.9, 10.7 | 5.8, 5.0, 9.1 | 38, 31, 47 |
| **all** | **4.8, 7.1, 6.3** | **4.7, 7.0, 6.3** | **23, 31, 28** |

The round trip, with the reader's own stops, is now 77% to 83% of a barrier. Skipped entries gain little at this load, and cannot help a whole shard, so that cell shows the noise. They are meant for a long apply queue, which was not measured.

Six nodes on twelve cores, each stopped for 25% of the time in bursts of 4 ms, took 4,000 changes, 800 queries and 1,500 key reads a second. Cells are p50 and p99 in ms.

| | search | sorted query | key read | TCP segments a second |
|---|---|---|---|---|
| none | 23, 54; 23, 54; 23, 52 | 24, 53; 24, 51; 24, 53 | 15, 43; 16, 43; 14, 43 | 28,700-30,500 |
| all | 15, 40; 15, 36; 18, 44 | 15, 39; 15, 39; 18, 45 | 12, 35; 12, 35; 14, 40 | 28,600-29,700 |

### Five voters

Five nodes on four shared cores had one shard, four writers, and 100 reads a second at a follower, open-loop and checked against the acknowledged writes. Eight times, the leader was stopped for the 300 ms in which reads were sent.
Cells are p50 and p90 in ms, in three alternating runs. "Before" is the build in which only the followers of three voters committed.

| | key read | query |
|---|---|---|
| stopped leader, before | 153, 271; 153, 268; 129, 265 | 161, 281; 165, 281; 140, 274 |
| stopped leader, after | 2.3, 3.6; 1.9, 2.9; 2.1, 3.0 | 2.5, 3.3; 2.1, 76; 2.4, 3.2 |
| no stop, before | 2.0, 2.8; 1.9, 2.6; 2.3, 3.8 | 2.4, 3.2; 2.0, 3.1; 2.6, 4.0 |
| no stop, after | 1.5, 2.2; 2.1, 3.0; 2.2, 3.9 | 1.8, 2.7; 2.3, 3.8; 2.5, 5.2 |

Of two further runs after the change, one had a p90 of 83 ms for key reads and 201 ms for queries. Probably the leader had stopped between its appends. The CPU time of a run without stops was 4.7 to 5.7 s before, and 4.4 to 5.3 s after.
The seeded model finds a commit without one of the four followers, and the history harness found no violation in two runs on 15 nodes with five replicas.

## Cost

Eighteen nodes saturated eight cores, over loopback and with batches. In two alternating runs, a search or query took 2,110 and 2,020 µs before, and 1,730 and 1,900 after, with the key reads and writes beside it.
TCP segments per query fell from 18.4 and 18.2 to 15.9 and 17.1. Three nodes with one processor each took 595 µs before and 584 after, in one run.
A node that leads one shard of a copyset already asked both peers, so asking both adds no frame, and the first answer now confirms all three shards together.

## Other options

| option | outcome |
|---|---|
| A round in every millisecond, whatever the round trip (71e51de1) | Searches took 14.2 ms against 14.8, for 3% more segments, in one run of six nodes. With a round trip of 10 ms it would send three times the rounds. Replaced. |
| Half of a round trip between rounds | 16.8 ms, for 9% fewer segments, in one run |
| Only the first majority (71e51de1) | A follower with the only fast disk waited for a slow one to store its last entries, which the leader's commit index never required. The third answer now lowers the index. |
| Commits by the followers only once the leader is late | Not built. It would keep the leader's bounds lower, but needs a timer and a second round trip in exactly the slow case. |
| Quorum reads without a leader, or across terms | Not built. The most recent log of a majority is a valid bound, but other callers of a barrier rely on a leader that has committed in its term. |
| One mechanism for these reads and a [stalled leader's](bugs/H84-full-lagging-node-stops-reads.md) | Not done. A stalled leader's commit index is no bound, and its reads must also work before a finalization. They need exact keys too: a collision in the table of hashes would be permanent there. |

## What is left

- A sorted query still waits for its replica's own sync and apply.
- If a leader stops between its appends to the two followers, the one that lacks the entry waits for the leader, or for an election.
- With five voters, a slow leader and a follower that is slow or down together hold up queries, and the reads of the keys in flight.
- A third of the Raft streams' packets were bare TCP acknowledgments, since each stream has one direction.
