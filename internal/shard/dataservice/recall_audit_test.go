package dataservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAuditsTakeTwoPercentAndIgnoreASearchsDuration(t *testing.T) {
	const auditDuration = 30 * time.Millisecond
	var (
		budget                auditBudget
		searchDuration        time.Duration
		auditCount, slowCount int
	)
	for i := range 1_000_000 {
		duration := time.Millisecond
		if i%10 == 0 {
			duration *= 100
		}
		searchDuration += duration
		if budget.recordSearch(duration) {
			require.False(t, budget.recordSearch(0), "one audit runs at a time")
			budget.finishAudit(auditDuration)
			if auditCount++; duration > time.Millisecond {
				slowCount++
			}
		}
	}
	require.InEpsilon(t, searchDuration/50, time.Duration(auditCount)*auditDuration, 0.001)
	require.LessOrEqual(t, slowCount, auditCount/5)
}
