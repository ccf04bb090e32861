# R889: a burst of writes gets reads refused (reduced, still open)

**Found by** a model tester.

**How it showed.** A burst that saturated the processors got up to 24% of the reads refused with `OVERLOADED`.

**Cause.** Only the index's lag limited writes, and that stayed far below its bound while reads queued for processors.

**Fix.** [Writes yield to the reads of a majority](../read-delay.md#its-return-by-the-processors-of-a-majority). That left up to 2.6% in six runs, and 5% in two of four runs of the script, which has a fifth more queries. The limit takes a second or two to act, and keeps half of the drain rate for writes.

**Test.** `admission/read_delay_test.go` in virtual time, and `r889_write_burst_gets_reads_refused.py` for what remains.
