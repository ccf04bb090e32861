package vector

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/x448/float16"
)

func TestCorrectionsGiveTheNearestFloat16AroundEveryMidpoint(t *testing.T) {
	roundText := func(number string) uint16 {
		text := "[1, " + number + "]"
		values, _ := AppendJSONArray(nil, []byte(text))
		var corrections Corrections
		if AddDecimals(&corrections, values, text); corrections != nil {
			values = corrections.Find(values)
		}
		return float16.Fromfloat32(values[1]).Bits()
	}
	const infinityBits, signBit = 0x7c00, 0x8000
	for lower := range uint16(infinityBits) {
		upperValue := min(float64(float16.Frombits(lower+1).Float32()), 1<<16)
		midpoint, even := (float64(float16.Frombits(lower).Float32())+upperValue)/2, lower+lower&1
		for number, expected := range map[string]uint16{
			fmt.Sprint(midpoint):                       even,
			strconv.FormatFloat(midpoint, 'g', -1, 32): even,
			fmt.Sprint(math.Nextafter(midpoint, 0)):    lower,
			fmt.Sprint(math.Nextafter(midpoint, 1e9)):  lower + 1,
			fmt.Sprint(midpoint * (1 - 0x1p-26)):       lower,
			fmt.Sprint(midpoint * (1 + 0x1p-26)):       lower + 1,
		} {
			if actual := [2]uint16{roundText(number), roundText("-" + number)}; actual != [2]uint16{expected, expected | signBit} {
				t.Fatalf("±%s round to the bits %x, expected %x", number, actual, expected)
			}
		}
	}
}

func TestCorrectionsLeaveTheirEmbeddingUnchanged(t *testing.T) {
	for _, text := range []string{"[2049.0001,1,2050.9999]", " 2049.0001\n1\u00a02050.9999", "\n2049.0001 , 1, 2050.9999 ]"} {
		values := []float32{2049, 1, 2051}
		var corrections Corrections
		AddDecimals(&corrections, values, text)
		require.Equal(t, []float32{2049, 1, 2051}, values)
		require.Equal(t, []float32{2050, 1, 2050}, DecodeFloat16(nil, AppendFloat16(nil, corrections.Find(values))), text)
	}
}

func BenchmarkAddDecimals(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, bitSize := range []int{32, 64} {
		texts, embeddings := make([][]byte, 256), make([][]float32, 256)
		for i := range texts {
			for range 768 {
				texts[i] = strconv.AppendFloat(append(texts[i], ','), random.NormFloat64()/28, 'f', -1, bitSize)
			}
			texts[i][0] = '['
			texts[i] = append(texts[i], ']')
			embeddings[i], _ = AppendJSONArray(nil, texts[i])
		}
		b.Run(fmt.Sprint("float", bitSize), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				var corrections Corrections
				AddDecimals(&corrections, embeddings[i%len(texts)], texts[i%len(texts)])
			}
		})
	}
}

func TestSkipNumbersFindsEveryIndex(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for maxLength := range 20 {
		numbers := make([]string, 100)
		for index := range numbers {
			numbers[index] = strings.Repeat("1", 1+random.IntN(maxLength+1))
		}
		for index := range numbers {
			require.Equal(t, strings.Join(numbers[index:], ","), skipNumbers(strings.Join(numbers, ","), index))
		}
	}
}
