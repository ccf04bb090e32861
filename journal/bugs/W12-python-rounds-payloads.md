# W12: a read-modify-write in Python rounded the payload

**Found by** a model tester who followed up leads.

**Symptom.** The README's loop changed `99999999999999.99` to `99999999999999.98`, and `1e-400` to 0.

**Cause.** Every number with a fraction was parsed as float64, and written back from that.

**Fix.** A number whose float prints as another value becomes a subclass of `float` that keeps its text, also in copies and pickles, and is written back as that text.

**Test.** `test_write_back_keeps_payload_numbers`.

**Cost.** None measured: decoding a record of 64 dimensions took 15 µs, and 17 before (best of 15, on a busy machine).
