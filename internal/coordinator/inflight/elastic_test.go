package inflight

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestElasticWritesWaitForEachOtherAndDelayNoOtherWrite(t *testing.T) {
	for _, hasHeader := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			limiter, class := newTestLimiter(), Write
			if hasHeader {
				class = class.ApplyElasticHeader([]string{"true"})
			}
			readWrite := func(class Class, isElastic bool, size int64) (*Reservation, error) {
				reservation, err := limiter.Admit(t.Context(), class)
				if err != nil {
					return nil, err
				}
				if err = reservation.Charge(size); err == nil && isElastic {
					err = MarkElastic(WithReservation(t.Context(), reservation))
				}
				if err != nil {
					reservation.Release()
				}
				return reservation, err
			}
			elastic, err := readWrite(class, true, 10<<20)
			require.NoError(t, err)
			_, err = readWrite(class, true, 1<<10)
			require.ErrorContains(t, err, "OVERLOADED")
			foreground, err := readWrite(Write, false, 2*largeBytes)
			require.NoError(t, err)

			elastic.Release()
			foreground.Release()
			require.Zero(t, limiter.budget.Used())
			require.Len(t, admitUntilRefused(t, limiter, Write), len(admitUntilRefused(t, newTestLimiter(), Write)))
		})
	}
}
