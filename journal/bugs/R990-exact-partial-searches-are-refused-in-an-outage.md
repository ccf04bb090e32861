# R990: at the start of an outage, exact searches with `allow_partial` are refused

**Found by** a model tester of the [query classes](../query-classes.md), which caused it.

**How it showed.** Two of six nodes were paused, with two processors for each node. Of 160 exact searches in 8 s, 8 or 9 got `OVERLOADED`. None did without `exact`, or with 0.6.0.

**Cause.** Until the outage is recorded, each partial request spends about 500 ms finding the silence again. A large query holds one of its class's few permits meanwhile.

**Fix.** That of [R991](R991-cheap-large-queries-are-refused.md): the few permits apply only after saturated replicas have refused a large query. Each request still finds the silence again, so an outage during such an overload can still cause these refusals.

**Test.** `TestLargePartialQueriesAreServedAtTheStartOfAnOutage`. The tester's script had no refusal in three runs.
