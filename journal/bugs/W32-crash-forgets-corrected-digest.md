# W32: after a crash, replicas that were known to differ answered again

**Found by** a model tester of the fix of [K18](K18-disputed-replicas-answer.md).

**How it showed.** Two of three nodes had altered records with valid checksums and unchanged digests. `verify` found them, and the shards refused requests.
All nodes were killed about 5 s later, and restarted. Four of five successful key reads then returned an altered record, in 2 of 2 runs.

**Cause.** A scan that corrects a digest did not sync it. The restart loaded the wrong digest, which equals that of the peers.

**Fix.** The scan flushes the store after it corrects a complete digest. Three runs then had no wrong read.

**Test.** `TestCorrectedDigestSurvivesACrash` fails without the fix.

**Cost.** One flush for each wrong digest.
