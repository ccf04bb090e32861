# R127: two nodes whose clocks differ by over 5 s confirm no expiry field

**Found by** a model tester of the fix of L101, which introduced it.

**How it showed.** Both nodes of a cluster ran, and one clock was 7 s fast. A field passed its checks for 3 s, and `status` had no warning. Two of three records then expired,
and the schedule was suspended. The warning advises another field, and does not name the clocks. Unlike in [R109](R109-one-fast-clock-postpones-expiry.md), no node was down.

**Cause.** With two nodes, the two majority times are the two clocks, so every check exceeds `maxClockSpreadSeconds`.

**Why 0.5.0 left it open.** Two clocks cannot show which is wrong. Recording the lower time was L101, and recording the higher one L124, both of which delete records.

**Fix.** With [one time source](../expiry-time-source.md), clocks within a minute confirm a field, and `status` names any others.

**Test.** `TestClocksWithinAMinuteConfirmAField`.
