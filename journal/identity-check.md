# Independent check of restarts, copies and recovery

Commit d78237a4 was checked for P1, for the refusal of outdated disks, and against the procedures of `docs/operations.md`.
Twelve scenarios ran once each, on three nodes with four HTTP writers that created records and read them back:

- Restarts with a node down, and reboots of all nodes. A reboot with a node down, then `resume`.
- One disk rolled back in place with its witness down: after a restart, after a reboot, and to 0.5.0's files after finalization.
- All disks rolled back in place. An undone cursor got HTTP 410, and an undone `if_version` got 409.
- A move of all nodes. A fork of two copies. A rolling upgrade in which two nodes returned to 0.5.0.
- `recover`, then `reset`: with paused lost nodes, with a rebooted sole survivor, and interrupted by a kill.

None of 27,756 acknowledged writes in the ledgers was found lost, and none of 28,946 reads was stale. The final comparisons ran
under load, so they omit the last few writes. The ledgers omit the 2 s before a lost majority, and deliberately undone writes.

One scenario failed first, because it expected no wait. A rolled-back node set its data aside, and its rebooted witness then
waited for it, although all three nodes ran. A second run with `resume` lost nothing. The table of reboots documents that wait,
but the fault model says that requests succeed once all replicas return, and the procedure's step 2 can be read as requiring `recover`.

Not tried: five nodes, splits, partitions, edits and deletes, index queries, `--trust-disk`, and the Go and Python clients.
