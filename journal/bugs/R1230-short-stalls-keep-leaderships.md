# R1230: a node that stalls for 20 ms of every 27 keeps its leaderships (open)

**Found by** a model tester, in the last check before the release. Release 0.6.0 was not measured.

**Symptom.** Among 15 nodes with 800 requests a second, such a leader was not found slow within 9 s, in four of four trials. The p99 of puts was 21 to 25 ms, against 5 to 17 ms with that node stopped.
No request failed, and key reads and searches were unaffected. Stalls of 50 ms were found after about 5 s, and longer ones within 4 s.

**Cause, by reading.** Such stalls add a mean delay of about 7.5 ms, and a node is slow only from 10 ms above its peers.

**Attempt.** [The simulation shows it too](H1220-quota-stalls-between-ticks.md#open-stalls-near-the-limit). Counting the lateness twice fixed it there, and was not kept, because it makes every busy machine slow sooner.

**Test.** `r1230_short_stalls_keep_the_leadership.py` is its expected-failure script. It showed the bug in three of three runs on idle cores, and in none of three on busy ones.
