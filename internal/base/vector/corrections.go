package vector

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/x448/float16"
)

// Corrections lets an embedding that was rounded to float32 be rounded to the Float16 nearest to its source.
//
// The second rounding errs only for a float32 midway between two Float16 values, whose source was not. A corrected
// copy of the embedding has the adjacent float32 on the source's side there, so it suits only the type Float16.
// The key is the address of the embedding's first element, so a copy of the embedding has no correction.
type Corrections map[*float32][]float32

// Find returns the corrected copy of values, or nil if they need none.
func (c Corrections) Find(values []float32) []float32 {
	if len(values) == 0 {
		return nil
	}
	return c[&values[0]]
}

// AddNumber notes that values[index] is the float32 nearest to source.
func (c *Corrections) AddNumber(values []float32, index int, source float64) {
	value := values[index]
	if !isFloat16Midpoint(value) || float64(value) == source {
		return
	}
	adjacent := math.Nextafter32(value, float32(math.Copysign(math.Inf(1), source-float64(value))))
	if float16.Fromfloat32(adjacent) == float16.Fromfloat32(value) {
		return
	}
	if *c == nil {
		*c = Corrections{}
	}
	if c.Find(values) == nil {
		(*c)[&values[0]] = slices.Clone(values)
	}
	c.Find(values)[index] = adjacent
}

// AddDecimals notes in c that values were parsed from text, whose numbers are separated by commas or else by white
// space, and may be in brackets. A number stands for its float64, unless it is a shortest text of its float32:
// programs print a float32 that way, and it must round as it does in binary.
func AddDecimals[Text string | []byte](c *Corrections, values []float32, text Text) {
	index := findFloat16Midpoint(values, 0)
	if index == len(values) {
		return
	}
	rest := strings.Trim(string(text), "[] \t\r\n")
	if !strings.Contains(rest, ",") {
		rest = strings.Join(strings.Fields(rest), ",")
	}
	for restIndex := 0; index < len(values); index = findFloat16Midpoint(values, index+1) {
		rest, restIndex = skipNumbers(rest, index-restIndex), index
		number, _, _ := strings.Cut(rest, ",")
		source, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
		if err == nil && measureShortestText(source, 64) > measureShortestText(float64(values[index]), 32) {
			c.AddNumber(values, index, source)
		}
	}
}

// belowMidpointBits are zero in every float32 that is a Float16, or midway between two.
const belowMidpointBits = 1<<12 - 1

// findFloat16Midpoint returns the first index from start on for which isFloat16Midpoint holds, or len(values).
func findFloat16Midpoint(values []float32, start int) int {
	for index, value := range values[start:] {
		if math.Float32bits(value)&belowMidpointBits == 0 && isFloat16Midpoint(value) {
			return start + index
		}
	}
	return len(values)
}

// skipNumbers returns text after its first count commas.
func skipNumbers(text string, count int) string {
	// A number and its comma have at least two bytes, so the prefix has fewer than count commas.
	for count > 1 && text != "" {
		prefix := text[:min(2*count-2, len(text))]
		text, count = text[len(prefix):], count-strings.Count(prefix, ",")
	}
	if count == 1 {
		_, text, _ = strings.Cut(text, ",")
	}
	return text
}

func measureShortestText(value float64, bitSize int) int {
	var buffer [32]byte
	return len(strconv.AppendFloat(buffer[:0], value, 'e', -1, bitSize))
}

// isFloat16Midpoint reports whether value is midway between two Float16 values. It may report true above their range.
func isFloat16Midpoint(value float32) bool {
	const minNormal = 0x1p-14
	if value >= minNormal || value <= -minNormal {
		return math.Float32bits(value)&(2*belowMidpointBits+1) == belowMidpointBits+1
	}
	halfUnits := value / Float16Underflow
	return int32(halfUnits)&1 == 1 && float32(int32(halfUnits)) == halfUnits
}
