# W321: accent folding broke the stemming of four languages

**Found by** a model tester.

**How it showed.** `decoración` did not find `decoraciones`, nor `brodé` `brodée`, nor `yüzük` `yüzükler`.

**Cause.** The stemmer got the folded word, but Snowball's suffixes and its Turkish vowel harmony need the accents.

**Fix.** Version 2 of the analyzers guesses the accents before it stems. A guess cannot always be right, mostly for verbs: [the measurements](../words-in-the-text-index.md#accents-and-stems) say what remains. The Dutch stemmer of our library keeps `café` and `cafés` apart with their accents too.

**Test.** `TestInflectionsWithAccentsHaveOneStem`, and `TestWordsOfOneSnowballStemMostlyHaveOneTerm` on the vocabularies of Snowball.
