# W77: lost nodes ignore a survivor that was recovered from an older disk and moved later

**Found by** a model tester of the fixes of [L78](L78-restarted-copy-retires-originals.md) and [K12](K12-mixed-files-and-only-voters.md). Commit 451fb371 caused it. No release has it.

**How it showed.** n0 was recovered from an older disk at its own address, got two replacements elsewhere, and then moved. The lost n1 and n2 returned with n0 in their `--join`, and were in its own.
They served a deleted record and acknowledged a write that n0 never had. They set their data aside if n0 was recovered from its current disk, and on commit e6ae13e4 and on 0.4.0.

**Cause.** The second case of `checkSurvivorStamp` compares the survivor's address with the lost node's metadata, so it also applies to a survivor that has recorded its move.
The older disk lacks the witnessed stamp for good. The survivor has a leader and knows every member's address, so it never contacts the lost nodes.

**Fix.** That case applies only while the survivor's own metadata lacks its address. It costs nothing.

**Test.** `TestLostNodesSetTheirDataAsideForAnOlderDiskThatHasRecordedItsMove` fails without the fix.
