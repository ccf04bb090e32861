# What had become hard to change in 0.5.0

## Problem

The fixes of 0.5.0 took the product from 88,596 to 105,956 lines of Go, and 19 of its 64 known issues concerned recovery, copies or rollbacks.
Before text search and named embeddings were added, a model reviewed commit c303037 for what would obstruct them.

No function exceeded 71 lines, and repeated text was nearly all generated code and tests. What repeated was decisions. Removing everything that the review listed would have saved only about 3% of the lines.

| finding | the option that lost | decision |
|---|---|---|
| `cluster.Manager` had grown from 103 to 156 methods. It inferred the operator's intent from addresses and silence, in one place with 23 boolean operators. | Keep the inference, as one pure function with a table test. Each earlier fix of it had exposed another case. | [The operator declares it](declared-identity.md). |
| The import had 24 regular expressions that guessed headers, widths and list dialects. A wrong guess had overwritten records. | Refuse all but one dialect. Ordinary files that imported before would have failed. | Only the guesses that can misread a file were removed, in commit 69290fc1. |
| Nine functions decided whether something fits in memory, and six where a write is divided. | | [One owner for each](builder-scheduler.md) |
| The index named its one graph in 19 files. | An interface with a call per slot, at 52-452 ns per distance instead of 7-104 | [Components](index-components.md) |
| A record had one embedding by construction. | | [A list of parts](record-format.md) |
| Each feature had its own code for mixed releases. | | [One version gate](version-gate.md) |
| Of 1,723 tests, none was marked as slow. The package `index` alone took 295 s on one core. | | Tiers of tests |

## A prototype of the local stamp

A patch of 77 lines replaced the detection of copied disks with a stamp in memory, before [the design](confirmed-starts.md) was settled. A reboot was simulated by removing the stamp,
so that column is also the cost of distrusting every restart. Cells are seconds from the start to a successful write, in three runs on two shared Intel cores.

| event | 0.5.0 | restart of a process | reboot |
|---|---|---|---|
| One node is down, and another restarts | 2.2-2.3 | 2.0-2.8 | waits |
| All stop, and two return | 1.3-1.5 | 1.3-1.4 | waits |
| All stop, and one is emptied | 1.4-1.5 | 1.4-1.6 | waits |
| All stop, and all return | 0.3-0.5 | 0.3-0.4 | 0.6-1.2 |
| A lost majority returns alone, and should wait | 1.4 | 1.4-1.5 | waits |

So the stamp keeps ordinary restarts as available as before, and only a reboot pays. It does not stop a lost majority whose machines never rebooted.
