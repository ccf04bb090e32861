# L27: a null `if_version` made a write unconditional

**Found by** a model tester who followed up leads.

**Symptom.** `"if_version": null` overwrote any version, and a delete with `"fields": {"price": null}` removed the record.

**Cause.** The decoder skipped a null under every key, before validation saw it.

**Fix.** It refuses a null `if_version`, a delete with any content key, and a put with `upsert` or `replace_fields` set to false. A batch's put without contents stays legal, as a put of `{}` is.

**Test.** `TestNoConditionOrContentIsIgnored`.

**Cost.** A program that serializes unset members as null must omit these.
