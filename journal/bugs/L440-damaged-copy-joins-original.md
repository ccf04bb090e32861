# L440: a drill's damaged copy joined the original cluster

**Found by** a model tester.

**How it showed.** A copy of a running n1 started at a new address, and set its mixed files aside. It then took the name n1 while the original restarted. A delete at the copy deleted the original's record.

**Cause.** The emptied node dialed the members in its retired metadata, and joined like a replacement.

**Fix.** [A node replaces only itself](../unattended-identity-changes.md). One whose retired data has another address dials nobody.

**Test.** `TestNodeThatSetsItsDataAsideReplacesOnlyItself`.

**Cost.** A node that has moved with damaged data needs `--moved-from`, like any other.
