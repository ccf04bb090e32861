package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
)

const nowSeconds = 1_800_000_000

var stopWords = strings.Fields("the and for with that this are can from which not you its has have also all was will " +
	"but such other into their these more any than been they when your may")

// corpus has the words of each package's description.
type corpus [][]string

// loadCorpus keeps each sentence once, so that boilerplate which many packages share is not repeated.
func loadCorpus(path string) (packages corpus) {
	data, err := os.ReadFile(path)
	checkError(err)
	isSeen, wordPattern := map[string]bool{}, regexp.MustCompile(`[a-z0-9]+`)
	for stanza := range strings.SplitSeq(string(data), "\n\n") {
		_, text, _ := strings.Cut(stanza, "Description-en:")
		_, text, _ = strings.Cut(text, "\n")
		var words []string
		for sentence := range strings.SplitSeq(strings.Join(strings.Fields(strings.ToLower(text)), " "), ". ") {
			if !isSeen[sentence] {
				isSeen[sentence] = true
				words = append(words, wordPattern.FindAllString(sentence, -1)...)
			}
		}
		if len(words) >= 12 {
			packages = append(packages, words)
		}
	}
	return packages
}

func drawSpan(random *rand.Rand, words []string, length int) []string {
	start := random.IntN(len(words) - length + 1)
	return slices.Clone(words[start : start+length])
}

func drawZipfRank(random *rand.Rand, count int) int {
	return min(int(math.Exp(random.Float64()*math.Log(float64(count+1))))-1, count-1)
}

func drawPrice(random *rand.Rand) int { return int(100 * math.Pow(1000, random.Float64())) }

type listing struct {
	title, description                 []string
	seller, category, price, createdAt int
}

func (c corpus) computeListing(index int) listing {
	random := rand.New(rand.NewPCG(1, uint64(index)))
	source := c[random.IntN(len(c))]
	l := listing{title: drawSpan(random, source, 6+random.IntN(5))}
	if random.IntN(5) == 0 {
		l.title[len(l.title)-1] = fmt.Sprintf("x%d", drawZipfRank(random, 5_000_000))
	}
	for range 4 {
		l.description = append(l.description, drawSpan(random, source, 8+random.IntN(5))...)
		source = c[random.IntN(len(c))]
	}
	l.seller, l.category, l.price = drawZipfRank(random, 100_000), drawZipfRank(random, 1000)/5, drawPrice(random)
	l.createdAt = nowSeconds - random.IntN(30*86400)
	return l
}

func (l listing) formatJSON() string {
	return fmt.Sprintf(`{"title":"%s","description":"%s","seller":"s%d","category":"c%d","price":%d,"created_at":%d000}`,
		strings.Join(l.title, " "), strings.Join(l.description, " "), l.seller, l.category, l.price, l.createdAt)
}

// query has distinct words of the title of source. operator is "and" or "or".
type query struct {
	words          []string
	operator, kind string
	source         listing
}

// drawQuery takes a class such as "2 and filter". It avoids stop words and words under 3 letters.
func (c corpus) drawQuery(random *rand.Rand, class string) query {
	var q query
	var wordCount int
	_, err := fmt.Sscan(class, &wordCount, &q.operator, &q.kind)
	checkError(err)
	for len(q.words) < wordCount {
		q.source = c.computeListing(random.IntN(*recordCount))
		q.words = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(q.source.title))),
			func(word string) bool { return len(word) < 3 || slices.Contains(stopWords, word) })
	}
	random.Shuffle(len(q.words), func(i, j int) { q.words[i], q.words[j] = q.words[j], q.words[i] })
	q.words = q.words[:wordCount]
	if word := q.words[0]; q.kind == "fuzzy" && len(word) >= 4 {
		index := 1 + random.IntN(len(word)-1)
		q.words[0] = word[:index] + string(rune('a'+random.IntN(26))) + word[index+1:]
	} else if q.kind == "none" {
		q.words[0] = "0" + word + "0"
	}
	return q
}
