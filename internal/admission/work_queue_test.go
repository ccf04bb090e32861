package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneWindowOfWorkWaitsForTheNextReport(t *testing.T) {
	const requestsPerWindow = 8
	window, request := Work{LongKeywordWork: 16 * requestsPerWindow}, Request{Cost: Cost{Weight: 1, Work: Work{LongKeywordWork: 16}}}
	controller, leader := newController(newWorkReport(0, window)), LeaderState{}
	for range 3 {
		counts := map[Action]int{}
		for range 3 * requestsPerWindow {
			action := controller.Decide(testStart, leader, request).Action
			if counts[action]++; action == Admit {
				leader.AppliedWeight++
			}
		}
		require.Equal(t, map[Action]int{Admit: requestsPerWindow, Wait: requestsPerWindow, Refuse: requestsPerWindow}, counts)
		controller.Update(testStart, leader, []Report{newWorkReport(leader.AppliedWeight, window)}, 1)
	}
}

func TestOnlyForegroundWritesWithinTheWeightWindowWaitForWork(t *testing.T) {
	for name, test := range map[string]struct {
		weightWindow uint64
		request      Request
		expected     Action
	}{
		"foreground":                {1000, Request{Cost: Cost{Weight: 1}}, Wait},
		"elastic":                   {1000, Request{Cost: Cost{Weight: 1}, Elastic: true}, Refuse},
		"after the timeout":         {1000, Request{Cost: Cost{Weight: 1}, Waited: maxWait}, Refuse},
		"half of the weight window": {150, Request{Cost: Cost{Weight: 1}}, Refuse},
		"closed weight window":      {0, Request{Cost: Cost{Weight: 1}}, Refuse},
	} {
		report := newWorkReport(0, Work{GraphWork: 1})
		controller, leader := newController(report), LeaderState{AppliedWeight: 100}
		require.Equal(t, Admit, controller.Decide(testStart, LeaderState{}, Request{Cost: Cost{Weight: 100, Work: report.WorkWindow}}).Action)
		report.Window = test.weightWindow
		controller.Update(testStart, leader, []Report{report}, 1)
		require.Equal(t, test.expected, controller.Decide(testStart, leader, test.request).Action, name)
	}
}
