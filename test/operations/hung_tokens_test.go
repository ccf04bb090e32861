package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestWritesThatWaitedForAHungTokensFileAreNotApplied(t *testing.T) {
	t.Parallel()
	const token = "0123456789abcdef"
	for _, protocol := range []string{"HTTP", "gRPC"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "tokens")
			replaceFile(t, path, "admin "+token)
			c := newCluster(t, localcluster.Config{NodeCount: 1, Arguments: []string{"--tokens-file", path}})
			require.NoError(t, c.StartNodes())
			ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
			service := dialGRPC(t, c.nodes[0])
			_, err := service.Init(ctx,
				&lagboundv1.InitRequest{Replicas: 1, Schema: &lagboundv1.Schema{Dimensions: 2}}, grpc.WaitForReady(true))
			require.NoError(t, err)
			putRecord := func(id string) (isApplied bool) {
				if protocol == "gRPC" {
					_, err := service.Put(ctx, &lagboundv1.PutRequest{Id: id, IdempotencyKey: id})
					return err == nil
				}
				connection := dialHTTP(t, c.nodes[0])
				_, err := fmt.Fprintf(connection.socket, "PUT /v1/records/%s HTTP/1.1\r\nHost: localhost\r\n"+
					"Idempotency-Key: %[1]s\r\nAuthorization: Bearer %s\r\nContent-Length: 2\r\n\r\n{}", id, token)
				return err == nil && connection.readStatus() == http.StatusOK
			}
			waitUntil(t, func(t *assert.CollectT) { require.True(t, putRecord("before")) })

			// A read of a named pipe blocks until its writer closes it.
			require.NoError(t, syscall.Mkfifo(path+".pipe", 0o600))
			require.NoError(t, os.Rename(path+".pipe", path))
			time.Sleep(time.Second) // The node's copy of the file expires.
			result := make(chan bool, 1)
			go func() { result <- putRecord("late") }()
			pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			replaceFile(t, path, "admin "+token)
			time.Sleep(16 * time.Second)
			_, err = pipe.WriteString("admin " + token)
			require.NoError(t, err)
			require.NoError(t, pipe.Close())

			require.False(t, <-result, "the put succeeded")
			waitUntil(t, func(t *assert.CollectT) { require.True(t, putRecord("after")) })
			_, err = service.Get(ctx, &lagboundv1.GetRequest{Id: "late"})
			require.Equal(t, codes.NotFound, status.Code(err))
		})
	}
}
