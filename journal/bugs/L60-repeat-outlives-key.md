# L60: a repeated call retried past the retention of its key

**Found by** a model tester of the clients.

**How it showed.** A put with a key and a timeout of 5 minutes was repeated after 570 s, while its endpoint was down until 825 s. It restored a deleted record,
from Python and from the command line.

**Cause.** Results lasted 11 to 13.2 minutes. A repeat may start after 10, and retry for 5 more. A client cannot know that its call is a repeat.

**Fix.** Results last 16 to 18.2 minutes. So that they stay within the documented disk space, one takes 11 bytes instead of the 23 of [W14](W14-colliding-ids.md), or the 13 of 0.4.0:
53 bits of SHA-256 of the seed, the idempotency key, the record's key and the ordinal, 3 flags, and the fingerprint. Consecutive versions are implied.
A shard's first leader with entry version 4 draws the seed and logs it. The numbers of the generations hold it, so splits and snapshots carry it, and
entries and generations without one are treated as before.

No client sees the seed, so none can compute a collision. Two operations of one idempotency key collide by chance with a probability of 2^-53.
One is then refused as a reuse of the key. It is taken for applied only if the 32-bit fingerprints are equal too.

Rejected: ending the retries of a call with a key after a minute, which gives up a documented timeout.

**Tests.** `TestResultOutlastsTheRetriesOfARepeatedCall`, `TestBatchedResultTakesElevenBytes`, `TestSeedChangesNoResult`, `TestChildOfASplitFindsCompactResults`
and `TestFirstEntryGivesTheShardASeedForItsResults`.

**Disk space.** `du` of `store/results/` from minute 18 to 24 of one run each, on one node with three shards, divided by `W` x 13.2 minutes:

| load | documented | 0.4.0, mean and peak | now, mean and peak |
|---|---|---|---|
| 5,000 puts/s in batches of 300 | about 15 bytes | 12.4, 13.4 | 14.7, 15.6 |
| 1,500 single puts/s | about 60 bytes | 34.1, 37.1 | 46.2, 49.4 |

**Cost.** More disk space than 0.4.0, as above. A write with a key looks in up to nine generations instead of six, which adds to R16, and hashes each operation. Neither was measured.
A key can be reused for another operation only after 18.2 minutes. The fix begins once every node runs 0.5.0.
