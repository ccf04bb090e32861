# Limiting writes for a replica that is behind

## Problem

A zone that returned after 30 s had a third of the writes refused for 26 s, although its peers had carried the whole load without it (H200).
The leader gave the replica a deadline, about as long as its absence, and allowed writes only `progress - backlog / remaining time`.
The 10 s of grace were counted from the start of the silence, and the first sample of progress fell in the transfer of the log.
With the limit disabled, the zone was ready after 24.8 s instead of 22.7 s: it bought almost nothing.

## Options

| option | verdict |
|---|---|
| No limit | A replica that is as fast as its peers never catches up in a lasting overload. |
| Always allow 85% of the replica's progress | It refuses writes for a replica that gains slowly, and for one slow sample. |
| Limit only in the intervals after the backlog grew | The limit itself shrinks the backlog, so it would alternate, and might gain nothing. |
| **Start the limit once the backlog has not shrunk for two intervals of 5 s, and keep it until the replica has caught up** | Chosen. |

The limit is 85% of the replica's rate in the last interval, so it binds only while more is offered. An interval almost without progress, as in a rebuild, resets the count.

The price is a slower return. In an overload, a replica needs 15 s plus 6.7 times its absence, instead of its absence plus 10 s.
Below that load it needs the time that its spare capacity gives.

## Tests that were replaced

These are simulations of the controller. The deadline that they checked is no longer a rule.

| old | new | why it is as strict |
|---|---|---|
| `TestPausedReplicaServesWithinItsPausePlusTenSeconds`, `TestCatchUpRefusesNothingIfTheReplicaMeetsItsDeadline` | `TestReplicaThatIsFasterThanTheWritesCatchesUpWithoutDelayingAny`, `TestPausedReplicaCatchesUpInAnOverload` | The replica must serve by the time that the new rule implies. No write may be refused up to 90% of the capacity, instead of 40%, and an overload must keep 83%. |
| `TestLaggingReplicaGainsDespiteAnOverestimatedRate`, `TestReplicaAtATenthOfTheRateGains` | `TestSlowReplicaGainsDespiteAnOverestimatedRate` | The same rates and final backlog, with a higher floor on writes, after a shorter pause and by the new rule's time. |
