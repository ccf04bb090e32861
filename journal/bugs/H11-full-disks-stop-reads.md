# H11: full disks on a majority stopped reads

**Found by** a model tester of storage.

**How it showed.** Another program filled three disks. 19 of 60 key reads and every count failed until space was freed.

**Cause.** Raft serves no read index until a leader has committed an entry of its term, and a replica without space refused all
entries. Any election therefore stopped reads, and a full leader starts one when it hands over.

**Fix.** A full follower always accepts the empty entry that begins a term. It also accepts the entries of earlier terms while the leader
says in a flag that it has not committed yet, down to an eighth of its reserve. The rest is for votes and a restart. Reads still use Raft's
read index, so they stay linearizable. A leader whose majority needs a full follower now refuses writes with `UNAVAILABLE`, instead of logging
entries that cannot commit.

**Tests.** `TestNewLeaderServesReadsOnFullDisks` and `replica/full_disk_test.go`, which fail without the fix. In the original case no read fails.

**Cost.** One flag in Raft messages, which earlier releases ignore. Their full followers still refuse every entry.

**Limit.** If a node fails while another is full and lacks more entries than its reserve holds, no majority has the log, and the shard
is unavailable as after two failures. That is [H84](H84-full-lagging-node-stops-reads.md).
