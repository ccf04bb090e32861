package failpoint

// VaryHook chooses the results of Vary in a simulation. It must be set before any call of Vary.
var VaryHook func(normal, minimum int64) int64

// Vary returns normal, except in a simulation, which draws a value from minimum to normal for each call.
// Wrap a size, count or interval in it where a component opens, if a small workload would never reach it.
func Vary[T ~int | ~int64 | ~uint64](normal, minimum T) T {
	if VaryHook == nil {
		return normal
	}
	return T(VaryHook(int64(normal), int64(minimum)))
}
