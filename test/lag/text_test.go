package lag

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/test/testtier"
)

const (
	textPuts      writeKind = "puts of text and typed values"
	ideographPuts writeKind = "puts of ideographs"
	compoundPuts  writeKind = "puts of short words with hyphens"
	titlePatches  writeKind = "patches of the title"
	textRebuild   writeKind = "a change of the language"
)

var textFieldTypes = map[string]string{
	"title": "text", "description": "text", "rating": "float64", "promoted": "bool", "listed_at": "timestamp",
}

// generateText returns words that are each one of valueCount, and that a stemmer must examine.
func (g *generator) generateText(byteCount int) string {
	var text strings.Builder
	for text.Len() < byteCount {
		if number := g.random.IntN(g.valueCount); g.kind == ideographPuts {
			text.WriteRune(rune(0x4e00 + number%20_000))
		} else if word := strings.Map(convertDigitToLetter, strconv.FormatInt(int64(number), 26)); g.kind == compoundPuts {
			text.WriteString(word + "-")
		} else {
			text.WriteString(word + "ing ")
		}
	}
	return text.String()
}

func convertDigitToLetter(character rune) rune {
	if character <= '9' {
		return character - '0' + 'q'
	}
	return character
}

func (g *generator) addText(fields client.Fields) {
	if fields["title"] = client.Text(g.generateText(50)); g.kind == titlePatches {
		return
	}
	fields["description"] = client.Text(g.generateText(g.textBytes))
	fields["rating"], fields["promoted"] = client.Float64(g.random.NormFloat64()), client.Bool(g.random.IntN(2) == 0)
	fields["listed_at"] = client.Timestamp(time.UnixMicro(g.random.Int64N(1 << 55)))
}

// textTransitions each have a memory limit, the size of a description, and phases. All but the first two are long tests.
var textTransitions = []struct {
	name                 string
	memoryMiB, textBytes int
	phases               []phase
}{
	{"ideographs", 256, 8000, []phase{{textPuts, 2, 100, 3}, {ideographPuts, 16, 100, 20_000}, {deletes, 8, 999, 3}}},
	{"a burst and a purge on a small node", 128, 300, []phase{
		{textPuts, 8, 999, 20_000}, {purge, 8, 100, 3}, {titlePatches, 16, 999, 100_000_000},
	}},
	{"new words after repeated ones", 512, 2000, []phase{{textPuts, 4, 100, 3}, {textPuts, 16, 999, 100_000_000}}},
	{"short patches of long texts", 512, 16_000, []phase{
		{textPuts, 4, 100, 1000}, {pricePatches, 4, 999, 3}, {titlePatches, 16, 999, 3},
	}},
	{"new compounds after common words", 512, 2000, []phase{{textPuts, 4, 100, 500}, {compoundPuts, 16, 999, 400_000}}},
	{"a rebuild during a burst", 512, 300, []phase{{textPuts, 8, 999, 20_000}, {textRebuild, 16, 999, 20_000}}},
}

func TestTextWrites(t *testing.T) {
	seeds.RunSubtests(t, func(t *testing.T, seed uint64) {
		for i, current := range textTransitions {
			t.Run(current.name, func(t *testing.T) {
				if i >= 2 {
					testtier.RequireLong(t)
				}
				r := newRun(t, rand.New(rand.NewPCG(seed, uint64(100+i))))
				w := &r.workload
				w.memoryMiB, w.textBytes, w.idCount = current.memoryMiB, current.textBytes, 200_000
				w.dimensions, w.int64Count, w.keywordCount, w.keywordBytes, w.listCount = 2, 0, 1, 8, 0
				r.nodeEnvironment = []string{fmt.Sprint("GOMAXPROCS=", chooseValue(r.random, 2, 3))}
				r.runAndCheckPhases(slices.Values(current.phases), longPhaseDuration)
			})
		}
	})
}
