# H151: `chmod -R` makes a directory of 0.3.0 count as a copy (open)

**Found by** a model tester of the operator's tools.

**How it showed.** One of three 0.3.0 nodes was down. The others were stopped with SIGTERM, and one directory on ext4 got `chmod -R`, which the documents call harmless there.
After the upgrade, that node waited for the one that was down, and every shard stopped. A directory that 0.4.0 had closed was not affected.

**Cause.** Release 0.3.0 writes no origin marker and no sentinels, so `copycheck.IsCopy` takes every change time after the last modification for a restore.
This is a further part of [H18](bug-H18-chown-after-crash.md), which needs no crash.

**Test.** `h151_chmod_before_upgrade_stops_shards.py`, which is expected to fail.
