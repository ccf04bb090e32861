package concurrent

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// WaitForEvent returns after duration or when event fires. It returns false if
// ctx has ended.
func WaitForEvent(ctx context.Context, event <-chan struct{}, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-event:
	case <-timer.C:
	}
	return ctx.Err() == nil
}

// CallInParallel calls function for each key, and returns the successful results.
func CallInParallel[K comparable, V any](
	ctx context.Context, timeout time.Duration, keys []K, function func(context.Context, K) (V, error),
) (results map[K]V, lastErr error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results = make(map[K]V, len(keys))
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, key := range keys {
		calls.Go(func() {
			result, err := function(ctx, key)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				results[key] = result
			} else {
				lastErr = fmt.Errorf("%v: %w", key, err)
			}
		})
	}
	calls.Wait()
	return results, lastErr
}
