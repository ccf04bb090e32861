# One `--join` name for several nodes

## Problem

A headless Kubernetes Service is one name with an address for each node. Dialing the name connects to the first address
that answers, which may be the node's own. The nodes then never learn of each other, and `init` times out.

## Decision

Each node resolves the names in `--join`, and treats every address as a seed. Only this design was built.

| rejected | reason |
|---|---|
| Resolving once at the start | Pods appear in DNS after the node starts, and their addresses change. |
| Resolving in each discovery round | A slow resolver would delay the discovery of addresses that need no DNS. |
| Keeping the addresses while the cluster is healthy | A member invites any empty node at a seed address, and an old pod address may belong to an unrelated one. |
| Expanding every name | A dual-stack name such as `localhost` would add an address at which nothing listens. |

Three processes with one name for three loopback addresses, started in reverse order, form a cluster.
The resolver is `node.Config.LookupHost`. The simulation leaves it nil, so it uses no real DNS, and does not cover such names.
