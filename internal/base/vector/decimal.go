package vector

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"math/bits"
	"strconv"
)

const (
	// windowBytes is what parseDecimal may read.
	windowBytes = 64
	eachByte    = 0x0101010101010101
)

var powersOfTen = [...]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16}

// AppendJSONArray appends the elements of the JSON array with which text starts, as strconv.ParseFloat rounds them.
// It returns the array's length in bytes, or 0 unless that has 1 to MaxDimensions numbers in the float32 range.
func AppendJSONArray(values []float32, text []byte) (_ []float32, length int) {
	rest, hasBracket := bytes.CutPrefix(text, []byte("["))
	if !hasBracket {
		return values, 0
	}
	if values, length = AppendJSONElements(values, rest); length > 0 {
		length++
	}
	return values, length
}

// AppendJSONElements is AppendJSONArray for the text after the opening bracket.
func AppendJSONElements(values []float32, text []byte) (_ []float32, length int) {
	rest := text
	for range MaxDimensions {
		var value float32
		if len(rest) > windowBytes {
			if rest[0] == ' ' {
				rest = rest[1:]
			}
			value, length = parseDecimal((*[windowBytes]byte)(rest))
		}
		if length == 0 {
			if value, length = parseElement(rest); length == 0 {
				break
			}
		}
		values = append(values, value)
		if rest[length] == ']' {
			return values, len(text) - len(rest) + length + 1
		}
		rest, length = rest[length+1:], 0
	}
	return values, 0
}

// parseElement returns the number with which text starts, and the offset of the comma or bracket after it, or 0.
func parseElement(text []byte) (value float32, length int) {
	length = bytes.IndexAny(text, ",[]")
	if length <= 0 || text[length] == '[' || !json.Valid(text[:length]) {
		return 0, 0
	}
	rounded, err := strconv.ParseFloat(string(bytes.TrimSpace(text[:length])), 32)
	if err != nil {
		return 0, 0
	}
	return float32(rounded), length
}

// parseDecimal is parseElement for a number below 900 without an exponent or white space that it can round with
// certainty. Neither the sign nor the number of digits causes a branch, because both are unpredictable.
func parseDecimal(window *[windowBytes]byte) (value float32, length int) {
	sign := (uint32(window[0]^'-') - 1) >> 31
	mantissa := int64(window[sign] - '0')
	if length = int(sign) + 1; mantissa > 9 {
		return 0, 0
	}
	for ; mantissa != 0 && mantissa < 90 && window[length]-'0' <= 9; length++ {
		mantissa = mantissa*10 + int64(window[length]-'0')
	}
	fractionLength := 0
	if window[length] == '.' {
		fraction := (*[24]byte)(window[length+1:])
		first, firstCount := parseDigits(binary.LittleEndian.Uint64(fraction[:]))
		// The second word has no digit unless the first has eight.
		second, secondCount := parseDigits(binary.LittleEndian.Uint64(fraction[8:]) & -uint64(firstCount/8))
		mantissa = (mantissa*powersOfTen[firstCount]+first)*powersOfTen[secondCount] + second
		fractionLength = int(firstCount + secondCount)
		if length += 1 + fractionLength; fractionLength == 0 {
			return 0, 0
		}
		// Further digits change such a mantissa by less than 10^-11 of its value.
		if secondCount == 8 && mantissa > 1e11 {
			length += int(countDigits(binary.LittleEndian.Uint64(fraction[16:])))
		}
	}
	// The quotient is within margin float64 ulps of the true value, so both round to the
	// same float32 unless they are that close to a midpoint between two float32s.
	const droppedBitCount, margin = 52 - 23, 1 << 17
	quotient := float64(mantissa) / float64(powersOfTen[fractionLength])
	droppedBits := math.Float64bits(quotient) & (1<<droppedBitCount - 1)
	if window[length] != ',' && window[length] != ']' || droppedBits-(1<<(droppedBitCount-1)-margin) <= 2*margin {
		return 0, 0
	}
	return math.Float32frombits(math.Float32bits(float32(quotient)) | sign<<31), length
}

// countDigits returns the number of digits with which eight little-endian characters start.
func countDigits(characters uint64) uint {
	// A byte above 9 gets its high bit. Its carry affects only later bytes.
	digits := characters ^ '0'*eachByte
	return uint(bits.TrailingZeros64((digits+(0x80-10)*eachByte|digits)&(0x80*eachByte))) / 8
}

// parseDigits returns the value of those digits too.
func parseDigits(characters uint64) (value int64, count uint) {
	count = countDigits(characters)
	digits := characters << (64 - 8*count) & (0xf * eachByte) * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	return int64(digits * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff * (10000<<32 + 1) >> 32), count
}
