# T2: tests stopped their workloads, or suspended their checks

**Found by** a model reviewer of the tests' history.

| weakening | outcome |
|---|---|
| A move to a slow node ran without the workload. | With it, the move never ends under leaders of 0.3.0 or 0.4.0, which have H14, so the upgrade test stays. `TestShardMovesToASlowNodeUnderLoad` keeps the workload on this release. |
| The simulation compared no replicas while a lost node returned. | Only that node is exempt, and nothing is forgotten afterwards. 80 seeds with `losesMajority` forced passed. |
| `TestUpgradedClusterRefusesOutdatedNodes` stopped its workload. | It continues, with the requests that the outdated release knows. |
| `TestRecoveryResumesAfterACrash` repeated `recover` after any error. | It repeats only after the error for a log that has grown, which asks for a repeat. |

**Independent check,** by a model tester who did not write the change. From the diffs, each of the four is at least as strict as its predecessor. None changes a limit or a seed, or drops an assertion.
The simulation exempts a subset of the earlier calls, and the recovery test accepts one error where it accepted any. The upgrade test with a slow node still stops its workload.
