# Writing an embedding once

## Problem

Each replica wrote an embedding to the Raft log, again as a blob, and then about 1.4 times more in the cleaner. A count
from the code found about 49 copies and 18 checksums of one embedding on three replicas.

A profile of `churn` at 768 dimensions on three replicas shows how little each of those costs. All shares are of the nodes' CPU time.

| work | share |
|---|---|
| All of `memmove`, in which no call site exceeds 0.3% | 3.4% |
| All CRCs | 1.5% |
| Writing blobs, with the cleaner's | 2.4% |
| Decoding requests; encoding their operations | 1.2%; 0.5% |
| Apply's reads of previous records | 3.0% |
| The builder's reads of blobs | 1.4% |

So this path can save about a tenth of the CPU time at most, and the larger gain is in written bytes. The index takes more than half.

## Design: the Raft log's file is the blob store

| option | verdict |
|---|---|
| The Raft log counts references, and keeps a segment until the store releases it | Truncation, installs, removals, the limits for absent members and the replay at a start would each need a rule, and the two logs a common recovery. |
| The store renames a segment that the log has finished with | Pointers would be needed before that, and a crash could leave the file in either directory. |
| **The store makes a hard link to the segment** | The file system counts the references. The log's format, syncs and removals do not change. |

A segment of the stream `SharedBlobs` has two files. `N.shared` is the link, which its pointers address. `N.segment` has ordinary frames
with only the key hashes of the blobs, so the cleaner never parses the Raft log. Such blobs are not packed until they are relocated.

Apply passes slices of the entry to the batch. At the commit, the address of a slice gives its entry and its offset, and the log gives the entry's position.
Any value that cannot be located or linked is copied as before, so sharing is never needed for correctness.

| requirement | why it holds | test |
|---|---|---|
| Only applied entries become blobs | Only a commit of the store creates a pointer. Replaced entries and failed operations are garbage in the file. | `TestSharedBlobsSurviveTruncationsCleaningAndPowerLosses` |
| A blob is durable before its pointer | An entry is located only after both syncs of its frame. The flush syncs the directory before a manifest lists a new segment, and so the link. | `TestDataIsLocatedOnlyAfterBothSyncs` |
| A segment survives truncation, installs and a replica's removal | These remove only the log's name. The log never truncates or reuses a file, and its replay rewrites a frame only with the same bytes. | the first test, and `TestChangeLogReadsSharedBlobsWithoutTheRaftLog` |
| It survives until its blobs are durably relocated | The link is removed like any segment, after a manifest without it is durable and no view needs it. | the simulation |
| A full disk | Removing a link frees nothing while the log has its own, so the cleaner skips such segments. A disk that is low makes the log drop its names. | `TestCleanerRemovesSharedFilesOnlyAfterTheRaftLog` |
| Digests do not depend on the layout | A pointer holds the checksum of the content, as for a packed blob. Snapshots and backups carry values. | the first test compares with a store that copies |
| The second sync (L19) | The log's writes are unchanged. Damage in a shared file fails the blob's own checksum, also after the log has dropped it. | the simulation |
| Files of different times | The manifest has the pointer to each file's last blob, which a start verifies. | `TestStoreRefusesAMissingOrReplacedSharedFile` |
| The version gate | Nothing is located before finalization, and a manifest without a shared segment stays at version 3. | the simulation's rollbacks |

A link keeps the whole file, so a file is shared only if blobs filled half of the previous one. Otherwise one large payload among price edits would
keep 20 MiB, which also count toward the change feed's retention. The first file after a start is therefore copied, as are the entries of a replica that applies an older file than the others.

## Simulation

The simulated disk now has hard links, whose names are lost in a power loss like any other. Seeds 1-96 pass. Three planted mistakes each failed seed 1: a wrong
offset, a pointer into the wrong file, and a start that removes the links. Three more each fail their regular test. The new threshold changes the draws of the seeds with small thresholds.

