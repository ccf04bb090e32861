# H361: an update that set a long text never patched a record

**Found by** a model tester.

**How it showed.** On three nearly empty 128 MiB nodes, an update that set 2,800 bytes of text in 1,000 records stayed `running` at a count of 0.

**Cause.** Each command had 256 keys, and was charged for 256 copies of the patch. That exceeded the shard's share of the free memory, so the first patch failed, forever.

**Fix.** The leader divides an update's keys with `Policy.CountAdmissible`, which already divided writes by memory and by index work. It also keeps a command within half of the disk's window.

**Test.** `TestLeaderDividesTheKeysOfAnUpdateWithLongValues`.
