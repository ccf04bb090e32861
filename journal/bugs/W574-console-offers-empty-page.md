# W574: the console counted a record that it could not return, and offered an empty page

**Found by** a model tester, in Chromium.

**How it showed.** Ten similar listings were "of 11", and Next followed "24 of 24".

**Cause.** `like_id` and an embedding do not narrow `count`, and every full page of a search has a cursor.

**Fix.** The filter excludes such records, and Next needs a further record.
See [the search console](../search-console.md) for the options and costs.

**Test.** `TestPagesEndWithTheLastRecordThatASearchCanReturn`.
