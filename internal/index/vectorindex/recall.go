package vectorindex

// CountFound returns how many of the first len(expected) candidates of found are as near as the last of expected.
func CountFound(found, expected []Candidate) (count int) {
	for _, candidate := range found[:min(len(found), len(expected))] {
		if candidate.Distance <= expected[len(expected)-1].Distance {
			count++
		}
	}
	return count
}
