# Separating a replica's decisions from its I/O

## Problem

Four reviews found faults in which an effect preceded its sync ([library-contracts.md](library-contracts.md): 1, 2, 17, 18, 23). Each showed only
after a crash at the right moment, followed by the right election. The driver's `Group` had 94 methods that mixed Raft's rules with mutexes,
queues and disk reads, and five functions shared the ordering.

## Design

`replica.Step` takes an event and the node's state, and returns effects. `host.Group.performEffects` is the one place that starts them.
The outbox has two separate parts. Its callers choose how long a message waits: not at all, for the earlier writes, or for the term.
`isDurable` then judges the message by its content alone. A wrong choice fails at once, without a crash.

| ordering removed | scripted test | 40 random schedules of pure replicas, 0.5 s |
|---|---|---|
| Votes are counted after the term's sync (fault 1) | fails | fails: an append precedes its sync |
| A vote request follows its entries (fault 2) | fails | passes |
| Apply follows the term's sync (fault 17) | fails | fails |
| Responses follow their write | fails | fails |

With all of them in place, 4,000 schedules passed, and 300 seeds of the host's `TestRandomStallsBeforePowerLoss`.

| option | outcome |
|---|---|
| A goroutine per group that owns the replica | Not built. It adds a wake-up to every message and sync. Any goroutine steps under the group's mutex instead. |
| Events as an interface with a `handle` method | Not built: each would escape to the heap. With a type switch, a proposal takes 215 allocations on three nodes, as before. |
| An empty log write to order a response behind pending writes | Replaced. The response joins the last pending write, and no longer waits for another group commit. |
| Reading uncached entries inside `Step`, when Raft looks for membership changes before a campaign | Replaced. It was the last disk read under the mutex. An unread entry counts as a membership change until a `Read` effect shows otherwise. |
| No campaign until those entries are applied | Rejected on paper: the only electable replica could have a long replay. |

The applier now keeps its own applied state, so fault 15 no longer depends on the replica accepting a batch.

One fault was new. A proposal reserved its memory before it took the mutex, and `Close` could release that quota first.
`TestRandomStallsBeforePowerLoss` panicked within 200 seeds.

## Cost

Three 4-core AMD EPYC machines and a client, `bench --records 100000 --closed-loop --concurrency 48 --duration 18s`, four alternating runs.
"After" is a1c0848 with the probes of 5a0dce2, and "before" is its parent.

| | before | after |
|---|---|---|
| changes/s | 70,600-72,900 | 71,500-74,000 |
| CPU per change | 95-105 µs | 97-102 µs |

The host's benchmarks send one command per entry, and show a cost that batches hide. Medians and ranges of eight alternating runs, in CPU µs:

| | before | after |
|---|---|---|
| proposal of 160 bytes, one caller | 251 (187-344) | 265 (223-417) |
| the same, 32 callers | 93 (72-103) | 107 (79-125) |
| follower's read barrier, one caller | 100 (86-121) | 118 (97-139) |

Both versions sharing one core gave 68-70 and 73-76 µs with 32 callers. The profile shows no single cause.

## Left

- A snapshot's install is a sequence of blocking calls in the host, between `Suspend` and `Resume`. The outbox does not check its order (faults 18, 23, 24).
- The library draws its election timeouts itself, so a seed does not fix a schedule of pure replicas.
