package inflight

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestConcurrentLargeFiltersDoNotBlockEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := &lagboundv1.ValueList{}
		for range 16_000 {
			keyword := &lagboundv1.Value_Keyword{Keyword: strings.Repeat("x", 240)}
			values.Values = append(values.Values, &lagboundv1.Value{Kind: keyword})
		}
		message := &lagboundv1.CountRequest{Filter: map[string]*lagboundv1.Condition{"seller": {In: values}}}
		length, limiter := int64(proto.Size(message)), newTestLimiter()
		var admitted []*Reservation
		for range 4 {
			reservation, err := limiter.Admit(t.Context(), Read)
			require.NoError(t, err)
			if reservation.ReserveBody(length, length) == nil {
				require.NoError(t, reservation.Charge(length))
				admitted = append(admitted, reservation)
			}
		}
		require.NotEmpty(t, admitted)
		for _, reservation := range admitted {
			require.NoError(t, reservation.ChargeFilter(message))
		}
	})
}
