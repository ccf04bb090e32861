# R633: the first example of the guide to embeddings sometimes found nothing

**Found by** a model tester, who pasted it as one block.

**Cause.** Its search was `bounded`, and ran within milliseconds of the write. The product was right.

**Fix.** The example asks for `strong` consistency.
