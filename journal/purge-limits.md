# Limits on a purge

## Problem

`{"expires_at": {"lt": Date.now()}}` has a cutoff in milliseconds, and deleted every record with an expiry time. Afterwards nothing showed which filter had done it:
the metadata dropped a finished purge's filter, and no node logged it.

## The cutoff

| option | verdict |
|---|---|
| Refuse every bound in the future | Not built. Purging next week's listings is legitimate, and the benchmark uses logical times. |
| Refuse every bound of 10^11 or more | Not built. It also refuses the cleanup of values that were written in milliseconds. |
| Refuse such a bound if the range includes the present | Chosen. `max_count` overrides it, so the override is itself a limit. |

`max_count` is compared with one strong count before the job is stored. A running total would need coordination between shards, and would leave half a purge.

A wrong guess: that a 0.5.0 node would drop the unknown gRPC field, and purge without the limit. The Go client at first marked such a request.
A real 0.5.0 node refuses any unknown field, so the mark was deleted.

## The filter in the status

The first plan was to decode the job's stored filter. That fails, because `$id` is stored as hashes. The job therefore keeps the JSON text as well.
Every metadata update sends all 116 possible jobs to every node, and the compressed metadata may have 1 MiB, half of which running filters may take.
That leaves 4 KiB for each text. A longer one is omitted, because a truncated filter is no valid JSON.
