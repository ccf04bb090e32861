# W52: `group_by` with a limit above 1 lost recall where the codes could not rank

**Found by** a model tester of vector search.

**How it showed.** Under `dot`, 9,000 records and the queries had 100,000 in one dimension. With 37 groups and a limit of 2, recall@10 was 0.465.
It was 1.000 with `exact`. Components near 1e-25 gave 0.85, and a distant `l2` query 0.93.

**Cause.** A node cuts off each group after a few candidates. The coordinator asked for more if the last one was within the error margin of a full group's last hit.
For a group with fewer hits than its limit, it applied no margin.

**Fix.** Such a group's last candidate is compared with the last hit of the result, with the same margin.

**Test.** `TestPartlyFilledGroupsAllowForErrorMargin` fails without the fix. The script that showed the bug reports 1.000.

**Cost.** Such a search may read every match, like the same search without groups. The cost for ordinary grouped searches was not measured.
