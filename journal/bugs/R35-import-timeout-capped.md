# R35: `import --timeout 30m` stopped after 5 minutes of an outage

**Found by** a model tester of clients and connectors.

**How it showed.** Two of three nodes were down for 330 s, and the import exited after 300 s.

**Cause.** One call lasts at most 5 minutes, and the import made only one without progress.

**Fix.** That of [R33](R33-failover-stops-import.md).

**Test.** `TestImportRetriesUntilItsTimeout` fails without the fix.

**Cost.** None.
