# H1001: the loss of a zone stops a metadata group of four voters

**Status:** open. **Found by** the model developer who fixed [R966](R966-learner-waits-for-a-dead-partner.md).

**How it showed.** The fifth node was down until the fourth voted. The zone with two voters then failed, and schema changes failed although the fifth node had returned.

**Cause.** A learner waits only 10 s for the second one of a growth from three to five voters.

**Why it is open.** An unbounded wait was R966, which needs one fault instead of two.

**Test.** `h1001_zone_loss_with_four_metadata_voters.py`.
