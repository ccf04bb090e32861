# R877: a congested node made two healthy ones exchange leaderships

**Found by** a model developer, in the simulation of a slow machine.

**How it showed.** A node was slow for its disk or a pause, and its link then became congested. Its two peers passed leaderships back and forth about once a second, and the p99 of their writes was up to 400 ms instead of 16.

**Cause.** A node tells a peer whose responses are late to hand over, unless its own verdict names the network. The verdict keeps its first cause.

**Fix.** The node also says nothing while its round trip to the median peer exceeds a heartbeat interval.

**Test.** The profile `slow-disk-and-link` of `TestSlowMachineIsNoWorseThanAStoppedOne`.
