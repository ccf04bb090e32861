# L627: `import --mode replace` erased an embedding whose column was ignored

**Found by** a model tester.

**How it showed.** With `--ignore-columns embedding`, each row with `"embedding": null` and a named embedding erased the default one.

**Cause.** The raw key decided about a `null`, before its column was resolved.

**Fix.** The resolved column decides. `--clear-embeddings` also erased the default embedding beside a named one, against the manual, and now keeps it.

**Test.** `TestReplaceRemovesOnlyTheEmbeddingsThatAreNull`.
