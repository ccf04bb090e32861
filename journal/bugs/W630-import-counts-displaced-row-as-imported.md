# W630: import dropped a valid row behind a rejected one with a higher source version

**Found by** a model tester.

**How it showed.** The row of version 5 was rejected. That of version 4 was never sent, and counted as imported.

**Cause.** The importer assumed that the earlier row would apply.

**Fix.** [Each row is now an operation of its own](../import-rows-in-order.md).

**Test.** `TestImportEqualsOneImportForEachRow`.
