# A scrape under overload

A lead said that a scrape needs more request memory than a 128 MiB node reserves for health checks, so that overload could fire `LagboundClusterDown`.
It did not reproduce. The reserve is 235 KiB, and a scrape takes 204 KiB. All 126 scrapes succeeded beside 100 clients of large queries, reads or writes,
of which up to 99.9% were refused. Two concurrent scrapes exceed the reserve, and were not tested.
