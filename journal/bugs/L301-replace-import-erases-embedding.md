# L301: `import --mode replace` dropped an embedding if an id had two rows in a batch

**Found by** a model tester.

**How it showed.** A row with an embedding and a later one without left a record without it, and the import exited with 0.

**Cause.** The rows were combined before the node could reject the second.

**Fix.** [Each row is now an operation of its own](../import-rows-in-order.md).

**Test.** `TestImportEqualsOneImportForEachRow`.
