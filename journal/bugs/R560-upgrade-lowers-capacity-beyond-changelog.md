# R560: the upgrade from 0.5.0 lowered a small node's capacity by more than the changelog said

**Found by** a model tester.

**How it showed.** With three `keyword_list` fields, the capacity of a 128 MiB node fell by 21%, and that of a 256 MiB node by 18%. The changelog said 10% to 14%,
so nodes that were 83% full refused all creates after the upgrade.

**Cause.** 0.6.0 counts the cells in a small node's capacity, and further fields enlarge them. The documented range fits only the four default fields.

**State.** The code is unchanged, so a cluster that comes from 0.5.0 or earlier still loses that capacity. The upgrade from 0.6.0 has no such fault.

**Check.** The tester's script ran with 0.6.0 as the earlier release, once for each schema, on 128 MiB nodes. The project has no test for this.

| schema | full before | capacity before | capacity after | the changelog says | refused creates |
|---|---|---|---|---|---|
| three lists | 95% | 44,365 | 44,365 | no loss | 0 of 30 |
| the same, with texts of 8 and 40 words and no language | 85% | 27,220 | 25,726 | text counts about a tenth more | 0 of 30 |
