# L24: the only replica with lost writes was erased if it returned late

**Found by** a model tester of the known issues.

**Symptom.** A majority had lost acknowledged writes. Their only holder returned after its replica had been re-created elsewhere,
or after the leader had truncated its log. It was destroyed or overwritten, without any report.

**Cause.** Only an append was compared with the committed log. A snapshot and a notice of removal were trusted.

**Fix.** The Raft log keeps the last index of each term (`wal.History`) when it truncates, and snapshots pass that history on, so it
outlives every replica. Two histories conflict unless one can be a prefix of the other.

- The recipient of a snapshot compares histories before and after staging.
- Three paths removed a replica that had not applied its own removal: a peer's notice, a message for a newer replica ID, and the
  metadata. All now go through `host/removal.go`, which destroys the data only once a majority of the voters report its entries.
- An append from before the recipient's first entry is compared with its history too.

The history is not in the applied state. Replicas that upgrade at different times would disagree on
it, and earlier releases could not read their snapshots.

**What remains.** Terms that an earlier release has truncated, or more than 1,024 terms back, are unknown, and conflict with nothing.
A crash between a snapshot's install and the write of its history left that replica with the later terms only, which was [U3](U3-history-lost-during-install.md).

**Tests.** All four in `internal/replication/host/history_test.go` failed before the fix. The tester's script no longer loses a
write, because of [L25](L25-volume-snapshot-votes.md). It was also run with the image rolled back in place, in both its modes.

**Cost.** A removed replica stays on disk while its group has no reachable majority. One more sync per snapshot, and 16 bytes of
memory per remembered term.
