package discovery

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// GuardTimeout bounds a call whose answer may refuse an operator's command. An address that takes no connection fails earlier.
const GuardTimeout = 4 * time.Second

// callGuards is concurrent.CallInParallel with GuardTimeout. unanswered has the sorted addresses at which a process
// has taken the connection, but has not answered. A guard must not take those for absent nodes.
func callGuards[V any](
	ctx context.Context, addresses []string, call func(context.Context, string) (V, error),
) (results map[string]V, unanswered []string) {
	var mutex sync.Mutex
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	results, _ = concurrent.CallInParallel(ctx, GuardTimeout, addresses, func(ctx context.Context, address string) (V, error) {
		result, err := call(ctx, address)
		if transport.IsUnanswered(err) { // Any other error shows that no node of interest runs there.
			mutex.Lock()
			defer mutex.Unlock()
			unanswered = append(unanswered, address)
		}
		return result, err
	})
	slices.Sort(unanswered)
	return results, unanswered
}
