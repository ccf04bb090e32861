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
