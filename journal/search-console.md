# What the search console claims

A model tester compared the console with the API in Chromium. Most faults had one cause: the page inferred a fact that the response did not state.
`search_page.js` now derives the range, the total and the next page in one place. The tests are in `test/operations/dashboard_answers_test.go`.

| problem | choice | rejected |
|---|---|---|
| Results under other words | Search is never disabled. Next and Previous start a new search if the form has changed. Results that differ from the form are dimmed and labelled. | Clearing the results at each key makes it hard to refine a search. |
| A missing cursor was taken for the end. | The count is the total, and a note names the limit of 1,000. | |
| A cursor was taken for a further record. | Unless an exact count shows one, the console asks for one record after the cursor. | Hiding Next by the count alone drops records once earlier ones are deleted. |
| The count of a vector search included the record itself, and those without an embedding. | The filter excludes both. If the typed filter leaves no key for that, no total is shown. | Subtracting one is wrong if the record fails the filter, and corrects no facet. |
| A checked value changed `auto` from all words to any. | A first request without the checked values settles `match`, and whether words are corrected. | A note alone leaves counts that do not predict a click. |
| Estimates looked exact. | They have "≈" and a note. | Exact facets read every match at each click, on a cluster in production. |

## Costs and limits

- A text search with a checked value takes a second request. So does a full page of a search, unless an exact count shows that more records follow.
- If some words are corrected and the checked values leave no match, the cluster corrects the other words too. [W805](bugs/W805-console-counts-after-a-correction.md) handles that.
- The first screenshot showed a Latin line of a Persian title in the direction of its first line. Each line now has its own.
