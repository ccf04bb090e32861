# R14: the dashboard hid problems, and some input locked it

**Found by** a model tester of the dashboard.

| symptom | cause | fix |
|---|---|---|
| A 99% full disk was hidden | The card summed all disks. | It shows the fullest, and the badge warns from 90%. |
| Blocked purges and repairs read "running" | The page did not check what they need. | They read `blocked` or `needs attention`, as the shards and warnings imply. |
| An id such as `[2024] boots` could not be searched | It was taken for an embedding. | Only a list of numbers is one, and a quoted target is an id. |
| A token of 20,000 characters locked the tab | It was stored, and only HTTP 401 asked for another. | The dialog refuses it, and 431 asks again too. |

**Tests.** `TestDashboardShowsAFullDiskAndBlockedJobs`, `TestSearchConsoleShowsValuesExactly`, `TestDashboardAsksAgainAfterAnOversizedToken`.

**Cost.** The page no longer shows the sum of all disks.
