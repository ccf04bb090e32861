# Leads on lag and memory that did not reproduce

A model reviewer took these from the code. Each was tried once on one node, with the probes of [`test/lag`](../docs/internals/testing.md#workload-changes), on an overloaded machine.

| lead | attempt | largest lag |
|---|---|---|
| `EstimateCost` compares with stored records, and ignores pending writes. | 16 writers put 960 list elements into a small record, and emptied it in the same batch, with and without 200 patches in between. | 0.4 s |
| A batch without a spare slot waits for a whole sweep. | A 512 MiB node with 1.2 million records got 60 s of embedding patches, a purge, and 30 s more. The run does not show that such a batch occurred. | 0.3 s |
| The move of one keyword rewrites all of its rows in one step. | The same run, in which all records shared 3 keywords. | 0.3 s |

An entry ends after 256 KiB of fields, and the backlog of apply is bounded in time, which limits what pending writes can hide. The other two steps still grow with the node's size.
A column drop did exceed the bound: see [B21](bugs/B21-column-drop-stall.md).
`finishCompaction` no longer exists, and `getBufferedBytes` already counts saved results.

One result is unexplained. In one of three runs of B21's load, a steady overload of list puts lagged by 5.8 s once, while the machine's load average was near 200 on 32 cores.
