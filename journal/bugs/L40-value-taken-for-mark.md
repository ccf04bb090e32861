# L40: a value was taken for the mark of an unread part

**Found by** a model tester of the fixes.

**Symptom.** A put of the payload `"$lagbound:unread"` was acknowledged, and the old payload stayed. So did the old embedding after a put of `[-7.401e37]` in a schema
of one dimension, or of any empty float32 array in Python. Exports omitted that embedding.

**Cause.** The marks of L13 were short, valid values.

**Fix.** The payload mark has 128 random bits, and the embedding mark is five arbitrary numbers between 1e-31 and 1e38 in magnitude, which a search refuses.
Python's empty array has metadata in its dtype. Another empty array is refused, except with a positive `if_version`, because JSON turns the mark into one.

A program that copies a mark on purpose still cannot store it. No invalid value can replace the payload mark, because it must be JSON that every consumer
parses and writes again: the invalid payloads exceed 64 KiB or 64 levels, and common parsers stop at that depth. An embedding that is invalid in every schema is
not finite, which JSON cannot hold, or has 4,097 elements.

**Test.** `TestValuesThatResembleMarksAreContent`, `TestSearchRefusesAnUnreadEmbedding`, and Python's `test_payload_that_resembles_the_mark_is_stored` and
`test_empty_array_is_refused_unless_it_is_the_mark`.

**Cost.** 33 bytes for each change that is read without its payload.
