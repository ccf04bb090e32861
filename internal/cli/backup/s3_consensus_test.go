package backup

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// unconditionalBucket ignores If-None-Match, and applies its clients' requests in a seeded order.
type unconditionalBucket struct {
	random  *rand.Rand
	objects map[string]string
	// arrivals has a channel for each client, which holds its unanswered request.
	arrivals []chan func(hasFaults bool)
	// delayedWrites have failed at their clients, and take effect later.
	delayedWrites []func()
	// published is the set of values that manifestName has had.
	published map[string]bool
}

type roundTripFunction func(*http.Request) (*http.Response, error)

func (f roundTripFunction) RoundTrip(request *http.Request) (*http.Response, error) {
	return f(request)
}

// startClient sends the result of CreateObject to the returned channel.
func (b *unconditionalBucket) startClient(t *testing.T, value string) <-chan error {
	arrivals, result := make(chan func(bool), 1), make(chan error, 1)
	b.arrivals = append(b.arrivals, arrivals)
	storage, err := newS3Storage("bucket", S3Config{
		Endpoint: "http://127.0.0.1", AccessKeyID: "key", SecretAccessKey: "secret", IsSingleWriter: true,
	})
	require.NoError(t, err)
	ctx, killClient := context.WithCancel(t.Context())
	storage.(*s3Storage).client.Transport = roundTripFunction(func(request *http.Request) (*http.Response, error) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		recorder, done := httptest.NewRecorder(), make(chan struct{})
		arrivals <- func(hasFaults bool) {
			defer close(done)
			if b.serveRequest(recorder, request, hasFaults); hasFaults && b.random.IntN(50) == 0 {
				killClient()
			}
		}
		<-done
		response := recorder.Result()
		response.Request = request
		return response, nil
	})
	go func() {
		defer killClient()
		result <- storage.CreateObject(ctx, manifestName, []byte(value))
	}()
	return result
}

func (b *unconditionalBucket) serveRequest(writer http.ResponseWriter, request *http.Request, hasFaults bool) {
	name := path.Base(request.URL.Path)
	if request.Method == http.MethodGet {
		if value, exists := b.objects[name]; exists {
			_, _ = io.WriteString(writer, value)
		} else {
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
		return
	}
	var body []byte
	if request.Body != nil {
		body, _ = io.ReadAll(request.Body)
	}
	storeObject := func() {
		if b.objects[name] = string(body); name == manifestName {
			b.published[string(body)] = true
		}
	}
	if hasFaults && b.random.IntN(8) == 0 {
		b.delayedWrites = append(b.delayedWrites, storeObject)
		writer.WriteHeader(http.StatusGatewayTimeout)
	} else {
		storeObject()
	}
}

func TestObjectIsCreatedOnceWithoutConditionalWrites(t *testing.T) {
	for seed := range uint64(500) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			bucket := &unconditionalBucket{random: random, objects: map[string]string{}, published: map[string]bool{}}
			var results []<-chan error
			for _, phase := range []struct {
				clientCount int
				hasFaults   bool
			}{{3, seed%2 == 0}, {1, false}} {
				for range phase.clientCount {
					results = append(results, bucket.startClient(t, fmt.Sprint(len(results))))
				}
				for _, result := range results {
					for len(result) == 0 {
						bucket.runStep(phase.hasFaults)
					}
				}
			}
			require.Len(t, bucket.published, 1, "seed %d", seed)
			for i, result := range results {
				err, isPublished := <-result, bucket.published[fmt.Sprint(i)]
				require.True(t, err != nil || isPublished, "seed %d: the value of client %d is lost", seed, i)
				if hadFaults := seed%2 == 0 && i < 3; !hadFaults && isPublished {
					require.NoError(t, err, "seed %d", seed)
				} else if !hadFaults {
					require.ErrorIs(t, err, fs.ErrExist, "seed %d", seed)
				}
			}
		})
	}
}

// runStep applies some requests of one client and perhaps a delayed write, or ends the clients' backoffs.
func (b *unconditionalBucket) runStep(hasFaults bool) {
	arrivals := b.arrivals[b.random.IntN(len(b.arrivals))]
	for range 1 + b.random.IntN(5) {
		if synctest.Wait(); len(arrivals) == 0 {
			time.Sleep(s3FirstBackoff)
		} else {
			(<-arrivals)(hasFaults)
		}
	}
	if len(b.delayedWrites) > 0 && b.random.IntN(3) == 0 {
		b.delayedWrites[0]()
		b.delayedWrites = b.delayedWrites[1:]
	}
	synctest.Wait()
}
