# H860: a short outage during a decommission gave one zone the majority of shards

**Found by** the simulation's profile `zone-outages`, in 1 of its first 24 seeds.

**How it showed.** A node of zone b was being decommissioned, and zone b was cut off for 3 s. Two shards moved to a second node of zone a. When zone a failed a little later, they stopped.

**Cause.** A decommission may give a zone a majority, so that an operator can give a lost zone up. It did so whenever no node of a suitable zone was live, even for one missed poll.
The metadata group had the same fault, and could also grow to four voters while a fifth node was down.

**Fix.** A decommission records whether every zone had a live node at its start. If so, it waits for a suitable node that is down, for as long as a repair would. The metadata group keeps its target while
the next one would depend on one zone only because nodes are down.

**Tests.** `TestDecommissionWaitsForAZoneThatFailsMeanwhile`, `TestMetadataGroupDoesNotGrowIntoOneZoneWhileANodeIsDown`, and that profile.

**Cost.** Such a decommission lasts until the zone returns, gets a new node, or has its other nodes decommissioned. The metadata has one more field.
