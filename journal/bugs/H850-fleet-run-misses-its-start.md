# H850: a run of `scripts/fleet` misses its start if a node is behind

A model tester found it on 60 machines. One node was 13 minutes behind after the load. The drivers of `run` then waited five minutes for it,
at the end of their own load phase, which had nothing to load. The other machines meanwhile injected the faults on schedule.

A phase without changes now waits for nothing. `TestEmptyLoadDoesNotWaitForEarlierWork` shows it.
