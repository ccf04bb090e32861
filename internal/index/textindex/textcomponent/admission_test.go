package textcomponent_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index"
)

func TestNewTermsAreMeteredAndFitTheMemoryThatLeadersCharge(t *testing.T) {
	for name, formatTerm := range map[string]func(number int) string{
		"three characters": func(number int) string { return strconv.FormatInt(int64(36*36+number), 36) + " " },
		"two parts":        func(number int) string { return "a-" + strconv.FormatInt(int64(number), 36) + " " },
		"ideographs":       func(number int) string { return string(rune(0x4e00 + number*number%20011)) },
	} {
		f := newFixture(t)
		initialRate := f.index.GetWorkRates()[admission.TextWork]
		var changes []index.Change
		var chargedBytes uint64
		for number := range 400 {
			text := ""
			for i := range 100 {
				text += formatTerm(100*number + i)
			}
			part := record.Fields{}.Append(f.text.GetKind().Fields[0].ID, record.NewKeyword(text))
			changes = append(changes, index.Change{
				Key: record.NewKey(strconv.Itoa(number)), Parts: record.Parts{}.Append(textPart, part),
			})
			chargedBytes += capacity.EstimateTextBytes(len(part))
		}
		require.NoError(t, f.index.Apply(changes))
		require.LessOrEqual(t, uint64(f.text.GetFootprint().ValueBytes), chargedBytes, name)
		require.NotEqual(t, initialRate, f.index.GetWorkRates()[admission.TextWork], name)
	}
}
