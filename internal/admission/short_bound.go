package admission

import "time"

// Below minUnscaledLagBound, the inserts of a command of the full size may not fit beside the graph window.
const minUnscaledLagBound = 2 * time.Second

// ScaleToLagBound returns limit, reduced in proportion to a lagBound below minUnscaledLagBound, as the windows are.
func ScaleToLagBound(limit int, lagBound time.Duration) int {
	return int(int64(limit) * min(lagBound, minUnscaledLagBound).Milliseconds() / minUnscaledLagBound.Milliseconds())
}
