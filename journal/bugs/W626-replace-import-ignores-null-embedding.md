# W626: `import --mode replace` ignored `null` for an embedding in another case

**Found by** a model tester.

**How it showed.** `"Embeddings.image": null` left the stored embedding.

**Cause.** That of [L627](L627-replace-import-clears-ignored-embedding.md).

**Fix.** The resolved column decides.

**Test.** `TestReplaceRemovesOnlyTheEmbeddingsThatAreNull`.
