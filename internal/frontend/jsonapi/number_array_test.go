package jsonapi

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

// chunkReader returns at most size bytes at a time.
type chunkReader struct {
	io.Reader
	size int
}

func (r chunkReader) Read(buffer []byte) (int, error) {
	return r.Reader.Read(buffer[:min(len(buffer), r.size)])
}

func newNumbersText(random *rand.Rand, count, bitSize int) string {
	numbers := make([]string, count)
	for i := range numbers {
		if value := random.NormFloat64() / 28; bitSize == 32 {
			numbers[i] = fmt.Sprint(float32(value))
		} else {
			numbers[i] = fmt.Sprint(" ", value)
		}
	}
	return strings.Join(numbers, ",")
}

// An escape in the key hides it from findEmbeddingStart, so the tokenizer reads that document's array.
func TestUntokenizedEmbeddingsEqualTokenizedOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	arrays := []string{
		"", " ", "1,", ",1", "1,,2", "1 2", "01", "-01.5", "-", "-.5", ".5", "1.", "1.,2", "+1", "1e", "1e5,-2E-3", "1e99", "0x10",
		"1_0", "Inf", "NaN", "null", `"1"`, `"]"`, "[1]", "1,[2]", "1\v", "\u00a01", "\n1 ,\t-0 ,0.0\r", "1.5.5", "0.12345678x",
		"0.123456789012345678901234567890", "1]", "1}", "0.1234\xff678,0.12345678",
		newNumbersText(random, 768, 32), newNumbersText(random, 4096, 64), newNumbersText(random, 9000, 64),
	}
	for _, array := range arrays {
		for _, end := range []string{`], "k": 3}`, `], "k": x}`, ``} {
			expected, expectedErr := DecodeSearchRequest(NewInput([]byte(`{"embeddin\u0067":[` + array + end)))
			for _, size := range []int{1, 37, 1 << 20} {
				text := `{     "embedding":[` + array + end
				actual, err := DecodeSearchRequest(Input{Reader: chunkReader{strings.NewReader(text), size}})
				require.Equal(t, expectedErr, err, "%.100s", text)
				require.True(t, proto.Equal(expected, actual), "%.100s", text)
				require.True(t, err != nil || json.Valid([]byte(text)), "%.100s", text)
			}
		}
	}
}

func TestTokenizerSkipsTheNumbersOfAnEmbedding(t *testing.T) {
	numbers := newNumbersText(rand.New(rand.NewPCG(1, 2)), 768, 64)
	for _, start := range []string{`{"embedding":[`, `{ "embedding": [`} {
		_, err := decode(NewInput([]byte(start+numbers+"]}")), func(d *decoder, values *[]float32) error {
			return d.readObject([]string{"embedding"}, func(string) (err error) {
				*values, err = d.readEmbedding()
				require.Len(t, *values, 768)
				require.EqualValues(t, len(numbers), d.source.discardedBytes)
				return err
			})
		})
		require.NoError(t, err)
	}
}

func BenchmarkDecodeSearchRequest(b *testing.B) {
	for _, bitSize := range []int{32, 64} {
		random, texts := rand.New(rand.NewPCG(1, 2)), make([][]byte, 64)
		for i := range texts {
			texts[i] = []byte(`{"embedding":[` + newNumbersText(random, 768, bitSize) + `],"k":10}`)
		}
		b.Run(fmt.Sprint("float", bitSize), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				_, err := DecodeSearchRequest(NewInput(texts[i%len(texts)]))
				require.NoError(b, err)
			}
		})
	}
}
