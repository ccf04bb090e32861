# Changing the log's meaning during a rolling upgrade

## Problem

Shorter generations of saved results ([disk-growth.md](disk-growth.md)) change what a replica stores when it applies an entry.
Replicas of 0.1.0 and 0.2.0 must store the same while they share a shard.

## Options

Only the last was built.

| option | outcome |
|---|---|
| Change the constant | Replicas of different releases would open generations at different entries, and diverge. |
| A command that raises the cluster's version | Keeps a downgrade possible until then, but needs an operator's step and new metadata. |
| The entry's version selects the length, and a leader uses the lowest version that its shard's members report | Chosen. 0.1.0 reports none, which means 1. The price is that upgrading a shard's last member ends the way back. |

## Check

One run with three nodes on shared cores of a 32-core AMD EPYC VM, commit 19d16eb as the old binary, and `lagbound bench --endpoints`
with 20,000 records, 2,000 changes/s of `churn` and a purge. Each node was stopped with SIGTERM.

| step | result |
|---|---|
| n1 upgraded, downgraded and upgraded again, then n2 and n3 upgraded, all under load | No violation, and no write, read, query or search refused or failed. The longest write took 550 ms. `verify` passed. |
| n3 downgraded afterwards, in an idle cluster | It started, and applied a later write. `verify` passed. |
| n3 downgraded afterwards, under load | It exited at the first entry of version 2, and kept its data. With 0.2.0 it caught up, with no violation. |
| A backup of 0.2.0 restored into a new 0.1.0 cluster | Every record was restored, and `verify` passed. |

The first step was repeated from 0.2.0 (9d7d1e6) to 0.3.0: no violation, no refusal, and a longest write of 124 ms.

## From 0.3.0 to 0.4.0

A model that wrote none of the code upgraded three 512 MiB nodes from f234048 to b586118, on a shared 32-core AMD EPYC VM with the data in tmpfs.
A client kept a model of every record, and compared its version, fields, embedding and payload afterwards, and again after a SIGKILL of all nodes.
The load was about 5,000 puts, patches and deletes a second, and 130 searches and sorted queries, with the Go client's retries. Each row is one run.

| written by 0.3.0 | step | result |
|---|---|---|
| 1,513,881 x 64, until creates were refused | One node at a time, the second by SIGKILL | Ready after 2.0 to 2.7 s. No read, edit or delete failed, and peak RSS was 474 MiB. Most creates were refused, since the capacity is now 1,510,160. |
| Its backup | Restore into a new cluster | `CAPACITY_EXCEEDED` at 512 MiB. Repeated at 576 MiB, it finished. |
| 60,000 x 768, and its backup | One node at a time; a restore | No request failed. |
| 60,000 x 768 | SIGKILL of all nodes under load, and a start of the new release | No request failed. |

No record differed in any run, and `verify` was consistent. `TestSeededUpgradeSchedules` passed seeds 71001 to 71009, and on 953e13d 71011 to 71016
at 160 dimensions. At 768, two of those six and one other test failed before any upgrade, because the small nodes of 0.3.0 [refused all writes](upgrade-and-fault-review.md#what-failed).
Beside two nodes of 0.3.0, that release refused an upgraded directory and left it usable, and joined again on an empty one.

The changelog had put the loss of capacity at about a tenth, and advised an eighth more memory above 90%. That missed the nodes between 86% and 90%.
These are the capacities of empty nodes, relative to 0.3.0:

| `--memory-limit` | 64 dimensions | 128 | 768 | 1,536 |
|---|---|---|---|---|
| 128MiB | 0.98 | 0.98 | 0.97 | 0.98 |
| 512MiB | 1.00 | 0.89 | 0.87 | 0.86 |
| 2GiB | 0.92 | 0.92 | 0.89 | 0.88 |
| 32GiB | 0.92 | 0.92 | 0.90 | 0.90 |

A leader that had no report of a member still wrote version 1, which only 0.1.0 needed. It now writes version 2.
