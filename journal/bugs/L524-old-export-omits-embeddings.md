# L524: the export of 0.5.0 omits named embeddings and source versions (open)

A model tester found it. The command exits with 0, and no row has either.

**Cause.** It reads with `Query`, and ignores the fields of a record that it does not know.

**Why no node can refuse it.** The exports of 0.5.0 and 0.6.0 make the same `Status`, `Count` and `Query` calls, with the same headers. Refusing one refuses the other,
and every program of 0.6.0 that queries with embeddings. These ways to make only the older client fail were examined, by reading both:

| way | why it fails |
|---|---|
| A field that only 0.5.0 decodes | 0.6.0 removed none. |
| A second member of a oneof, as for [L420](L420-old-command-prints-null.md) | Neither part is in a oneof. |
| A schema in the status that only 0.5.0 refuses | That takes an omitted metric or dimensions, which programs of 0.6.0 would misread. |
| A false `Lagbound-Cluster` trailer, with the true one as `Lagbound-Successor`, which only 0.6.0 knows | It breaks the documented meaning of both for every program that compares them. |

The Go client now declares its record format, so a later format cannot repeat this fault for it.

**Test.** `test/knownbugs/scripts/l524_old_export_omits_named_embeddings.py` is expected to fail.
