# W466: a hung disk on the first node froze the term statistics of the cluster

**Found by** a model tester.

**How it showed.** The healthy nodes neither corrected nor suggested a new word after 60 s.

**Cause.** The producer saved its file on the goroutine of its updates, and kept answering with its last digest.

**Fix.** The file is saved on a goroutine of its own. A node also passes over a slow or suspect member, so two may build the same statistics for that time. An index with word terms needs no disk for a build.

**Test.** `TestHungDiskDelaysOnlyTheFile`.

**Later check.** The script still passes, and so it does with that node stopped for 90% of the time instead, in bursts of 50 ms or of 2 s. Each is one run.
