# Purge jobs

Written afterwards, from the code and its history.

## Problem

A nightly purge deletes 30 million of 400 million records. It must survive any node's failure, use bounded memory, spare a
record that has stopped matching, and leave room for other requests.

## Options

| option | verdict |
|---|---|
| Clients delete by id | Possible, and `bench --purge-method client` does it. The client must keep the progress and guard each delete with a version. |
| One log entry that deletes every match | Not built. Its apply would scan a whole shard ahead of later writes, and admission could not pace the tombstones. |
| A stored filter that hides matches until a compaction | Not built. Every read would evaluate it, and it frees no index slot. |
| A job that proposes small batches | Chosen, in commit 58840e3. |

## Mechanism

- The metadata holds the filter and the state, and its leader asks each shard's leader for steps of 700 ms.
- A step waits for the index to reach a barrier, lists 2,048 matches at a time in key order, and proposes them in elastic batches of 256.
- Apply evaluates the filter on the base record again. The index only proposes candidates.
- The cursor and the deleted count are part of the shard's replicated state. Any node can repeat a step, and the count stays exact.
- A cancellation is stored first, and then ends the job in each shard's log, after which a delayed batch does nothing.

## What failed

| first version | result | change |
|---|---|---|
| Only admission limited the rate. | On 60 nodes, a purge set off a minute of overload ([admission.md](admission.md)). | 1014a10: a pause after each batch, among four changes whose separate effects are unknown. |
| A leader used only its own index. | The purge stalled while that index recovered. | e9b5889: it asks another replica. |
| Jobs had only those pauses. | Search p99 rose from 8.7 to 16.3 ms during a purge of 1.7 s. | 15b9e9d: a quarter of the drain rate while other requests arrive. It rose from 7.4 to 8.1 ms, and the purge took 5.1 to 7.4 s. |

The last row's figures are from [tail-latency.md](tail-latency.md), where the first run had a busier machine.
