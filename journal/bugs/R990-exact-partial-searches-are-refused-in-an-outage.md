# R990: at the start of an outage, exact searches with `allow_partial` are refused

**Status:** open. **Found by** a model tester of the [query classes](../query-classes.md), which caused it.

**How it showed.** Two of six nodes were paused, with two processors for each node. Of 160 exact searches in 8 s, 8 or 9 got `OVERLOADED`. None did without `exact`, or with 0.6.0.

**Cause.** Until the outage is recorded, each partial request spends about 500 ms finding the silence again. A large query holds one of its class's few permits meanwhile.

**Why it is open.** No fix was attempted. A request could reuse a recent verdict of silence, or return its permit while only silent shards are pending.

**Test.** `r990_exact_partial_searches_are_refused_in_an_outage.py`.
