# H10: an unreadable sector was never repaired

**Found by** a model tester of storage.

**Symptom.** One block of the data log failed with `EIO`. `verify` and backups failed, a patch of that record stopped the node, and every
later start exited. The cleaner, and a compaction of the saved results, retried such a block without end.

**Cause.** Only a wrong checksum or a missing or short file counted as damage.

**Fix.** All of a node's reads pass through `safefile.NewDamageReportingFS`. A read that fails three times with `EIO` is `ErrCorrupt`, so each
caller handles it as it does a wrong checksum. Before each retry a probe file must sync and be [readable](H61-read-outage-retires-all-nodes.md), because an outage of shared storage also
gives `EIO`, and must not make every node set intact data aside. `resultstore` reports a background error that is `ErrCorrupt`.
A node that cannot read its metadata uses the state in memory to decide whether it has the only copy.

**Tests.** `TestOnlyALastingReadErrorOfAnAvailableVolumeIsDamage`, `TestUnreadableFileRetiresTheIdentity`,
`TestUnreadableTableInACompactionFailsTheStore`, and the tester's script on a loop device.

**Cost.** A failing read takes 200 ms longer. With `--replicas 1`, any unreadable record now stops the node, as a wrong checksum does.
