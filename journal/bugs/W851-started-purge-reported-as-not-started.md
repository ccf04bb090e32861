# W851: a purge that had started was reported as not started

`TestSeededUpgradeSchedules/1` found it once, on a busy machine: records vanished that no purge in the history matched.

An upgraded node had stored a purge while a node of 0.6.0 was being killed, and learned of its own update only from a later state. A node of 0.6.0 had written that state,
and so had dropped the job's `RequestID`. The upgraded node found no job for its key, and answered `NOT_FOUND` with "no job was started now". The purge ran.
The fault came with [L523's fix](L523-delayed-purge-starts-after-its-retry.md), and was never released.

A call that has proposed a job now also recognizes it by its ID and filter, and otherwise answers `OUTCOME_UNKNOWN`. `TestCallThatStartedAJobIsNeverRefused` shows both.
A client's later retry can still get that `NOT_FOUND` during an upgrade. Its message is then true.
