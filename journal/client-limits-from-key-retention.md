# Two limits of the clients that follow from the retention of keys

Both are known issues. These options were examined by reading. [R1005](bugs/R1005-go-client-sends-first-write-twice.md) and [R1006](bugs/R1006-python-write-with-a-key-ends-after-five-minutes.md) have the prototypes that followed.

## The Go client sends a first write twice despite `DisableRetries`

A node accepts a write only with a recent time on its own process's clock, which the client learns from a refusal.

| option | verdict |
|---|---|
| Report the refusal. | The first write to every node process would fail without any fault. |
| Omit `Lagbound-Call-Start` if the client has generated the key. | Nodes would accept a write that a proxy has held for any time, and would refuse all such writes for 11 minutes after an upgrade of 0.3.0. |
| Read the clock with an empty write first. | It costs the same two calls. The client also cannot know that a node has restarted, or which node a balancer selects, so the repeat must stay. |

## A Python `write` with `idempotency_key` ends after 5 minutes

A repeat of the call must reach each operation before its saved result expires. A repeat may be slower than the first call by any amount, so it needs a time limit.
The client cannot tell a first call from a repeat, and no node can either, because the first call may have applied only later operations.
Even if it could, the repeat of a longer call would stop before its later operations, so the key would settle nothing for them. The Go client has the same limit.
