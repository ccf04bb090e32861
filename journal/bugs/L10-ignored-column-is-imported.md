# L10: `--ignore-columns` did not apply to a JSON Lines export

**Found by** a model tester of the clients.

**Symptom.** `import --ignore-columns price` put 200 of 200 prices back to their exported values.

**Cause.** The flag was compared with `fields.price`.

**Fix.** `findColumn` treats `price` and `fields.price` as one column, for both column flags and all formats. The prefix still counts where a field is called `id`, `embedding` or `payload`.

**Test.** `TestColumnFlagsMatchNestedFields`.

**Cost.** None.
