package jsonapi

import "math"

// powersOfTen holds the powers that are exact in a float64.
var powersOfTen = [...]float64{
	1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19, 1e20, 1e21, 1e22,
}

// parseDecimal parses the first element of the remainder of a valid JSON array,
// with the same result as strconv.ParseFloat. It returns length 0 unless that is
// a number without an exponent that it can round with certainty.
func parseDecimal(text []byte) (value float32, length int) {
	var signBit uint32
	if text[0] == '-' {
		signBit, length = 1<<31, 1
	}
	mantissa, length := accumulateDigits(0, text, length)
	fractionLength := 0
	if length > 0 && text[length] == '.' {
		fractionStart := length + 1
		mantissa, length = accumulateDigits(mantissa, text, fractionStart)
		fractionLength = length - fractionStart
	}
	// A digit here means that the mantissa is too long.
	if length == 0 || (text[length] != ',' && text[length] != ']') || fractionLength >= len(powersOfTen) {
		return 0, 0
	}
	// The quotient is within 2 float64 ulps of the true value, so both round to the
	// same float32 unless they are that close to a midpoint between two float32s.
	const droppedBitCount, margin = 52 - 23, 4
	quotient := float64(mantissa) / powersOfTen[fractionLength]
	droppedBits := math.Float64bits(quotient) & (1<<droppedBitCount - 1)
	if droppedBits-(1<<(droppedBitCount-1)-margin) <= 2*margin {
		return 0, 0
	}
	return math.Float32frombits(math.Float32bits(float32(quotient)) | signBit), length
}

// accumulateDigits appends the digits from text[start] on to mantissa, as long as
// it cannot overflow.
func accumulateDigits(mantissa int64, text []byte, start int) (result int64, end int) {
	for end = start; text[end]-'0' <= 9 && mantissa < math.MaxInt64/10; end++ {
		mantissa = mantissa*10 + int64(text[end]-'0')
	}
	return mantissa, end
}
