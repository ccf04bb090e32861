# L451: a node of a fork joined the original cluster

**Found by** a model tester.

**How it showed.** The fork's n1 set an outdated disk aside. Its `--join` still named the originals, so it displaced the original n1.

**Cause.** An emptied node took any member that `--join` reached, whatever incarnation its retired data had.

**Fix.** [It joins only that incarnation or a successor](../unattended-identity-changes.md). The incarnation of an interrupted fork counts too, although the metadata lacks it.

**Test.** `TestNodeThatSetsItsDataAsideReplacesOnlyItself`.

**Cost.** Moving such a node to another cluster needs `lagbound reset`, unless `init` lists it.
