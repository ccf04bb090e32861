package auth_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/lagbound/lagbound/internal/coordinator/inflight/edgetest"
	"github.com/lagbound/lagbound/internal/frontend/auth"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
)

const (
	readToken  = "test-read-0123456789"
	writeToken = "test-write-0123456789"
	adminToken = "test-admin-0123456789"
)

func loadTokens(t *testing.T, text string) (*auth.Tokens, string, error) {
	path := filepath.Join(t.TempDir(), "tokens")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	tokens, err := auth.LoadTokens(path, slog.New(slog.DiscardHandler))
	return tokens, path, err
}

func TestInvalidFileIsRefusedWithoutQuotingTokens(t *testing.T) {
	for text, expected := range map[string]string{
		"# comment\n":        "no tokens",
		"\n" + readToken:     "line 2 is not",
		"owner " + readToken: "line 1 is not",
		"read short":         "token of 5 bytes",
		"read " + readToken + "\nadmin " + readToken: "line 2 repeats the token of line 1",
	} {
		_, _, err := loadTokens(t, text)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), readToken)
	}
}

func TestRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens, path, err := loadTokens(t, "read "+readToken+"\r\n")
		require.NoError(t, err)
		require.NoError(t, tokens.Authorize("bearer "+readToken, auth.Read))
		for _, text := range []string{
			"write " + writeToken, "writer " + writeToken, "invalid\nread " + readToken + "\nwrite " + writeToken,
		} {
			require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
			time.Sleep(time.Second)
			require.ErrorContains(t, tokens.Authorize("Bearer "+readToken, auth.Read), "UNAUTHENTICATED")
			require.NoError(t, tokens.Authorize("Bearer "+writeToken, auth.Write))
		}
	})
}

func TestInvalidFileStillRevokesTokens(t *testing.T) {
	for _, text := range []string{"", "# admin " + adminToken, "read short", "invalid\nread " + adminToken} {
		synctest.Test(t, func(t *testing.T) {
			tokens, path, err := loadTokens(t, "admin "+adminToken)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
			time.Sleep(time.Second)
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
			require.NoError(t, tokens.Authorize("Bearer "+adminToken, auth.Admin), "the file may be partly written")
			time.Sleep(time.Second)
			require.ErrorContains(t, tokens.Authorize("Bearer "+adminToken, auth.Admin), "the bearer token", "file %q", text)
		})
	}
}

func TestInvalidFileDoesNotUndoADeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens, path, err := loadTokens(t, "admin "+adminToken)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		time.Sleep(time.Second)
		require.ErrorContains(t, tokens.Authorize("Bearer "+adminToken, auth.Admin), "UNAVAILABLE")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
		require.ErrorContains(t, tokens.Authorize("Bearer "+adminToken, auth.Admin), "UNAVAILABLE")
		time.Sleep(time.Second)
		require.ErrorContains(t, tokens.Authorize("Bearer "+adminToken, auth.Admin), "UNAUTHENTICATED")
	})
}

func TestUnreadableFileAcceptsNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens, path, err := loadTokens(t, "admin "+adminToken)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Mkdir(path, 0o700)) // Even root cannot read a directory as a file.
		time.Sleep(time.Second)
		require.ErrorContains(t, tokens.Authorize("Bearer "+adminToken, auth.Read), "cannot read its --tokens-file")
		require.Error(t, tokens.CheckReadable())
		require.NoError(t, tokens.Authorize("", auth.Anonymous))

		require.NoError(t, os.Remove(path))
		require.NoError(t, os.WriteFile(path, []byte("read "+readToken), 0o600))
		require.NoError(t, tokens.Authorize("Bearer "+readToken, auth.Read), "the repair takes effect at once")
		require.ErrorContains(t, tokens.Authorize("Bearer "+adminToken, auth.Read), "UNAUTHENTICATED")
		require.NoError(t, tokens.CheckReadable())
	})
}

func TestOversizedFileOnlyRevokes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens, path, err := loadTokens(t, "admin "+adminToken+"\nread "+readToken)
		require.NoError(t, err)
		text := "read " + readToken + "\nwrite " + writeToken + strings.Repeat("\n#", 40000)
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		time.Sleep(time.Second)
		require.ErrorContains(t, tokens.Authorize("Bearer "+adminToken, auth.Read), "UNAUTHENTICATED")
		require.ErrorContains(t, tokens.Authorize("Bearer "+writeToken, auth.Read), "UNAUTHENTICATED")
		require.NoError(t, tokens.Authorize("Bearer "+readToken, auth.Read))
	})
}

func TestBothServersEnforceRolesOverTLS(t *testing.T) {
	tokens, _, err := loadTokens(t, "read "+readToken+"\nwrite "+writeToken+"\nadmin "+adminToken)
	require.NoError(t, err)
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	client := certificateSource.Client()
	servers := edgetest.Start(t, httpapi.Config{
		Service: &edgetest.Service{}, Tokens: tokens, TLS: &tls.Config{Certificates: certificateSource.TLS.Certificates},
	})
	connection := servers.Dial(t,
		grpc.WithTransportCredentials(credentials.NewTLS(client.Transport.(*http.Transport).TLSClientConfig)))

	for role, token := range map[auth.Role]string{
		auth.Anonymous: "unknown", auth.Read: readToken, auth.Write: writeToken, auth.Admin: adminToken,
	} {
		for _, test := range []struct {
			required          auth.Role
			method, path, rpc string
		}{
			{auth.Anonymous, "GET", "/healthz", "/grpc.health.v1.Health/Check"},
			{auth.Read, "GET", "/v1/records/a", "/lagbound.v1.Lagbound/Get"},
			{auth.Read, "GET", "/v1/status", "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"},
			{auth.Write, "POST", "/v1/write", "/lagbound.v1.Lagbound/Write"},
			{auth.Admin, "POST", "/v1/init", "/lagbound.v1.Lagbound/Init"},
			{auth.Admin, "GET", "/debug/pprof/", "/lagbound.v1.Lagbound/Decommission"},
		} {
			request, err := http.NewRequest(test.method, "https://"+servers.HTTPAddress+test.path, nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := client.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			ctx := metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+token)
			code := status.Code(connection.Invoke(ctx, test.rpc, &emptypb.Empty{}, &emptypb.Empty{}))

			isUnknown, isDenied := role == auth.Anonymous && role < test.required, role != auth.Anonymous && role < test.required
			require.Equal(t, isUnknown, response.StatusCode == http.StatusUnauthorized, "%s on %s", role, test.path)
			require.Equal(t, isDenied, response.StatusCode == http.StatusForbidden, "%s on %s", role, test.path)
			require.Equal(t, isUnknown, code == codes.Unauthenticated, "%s on %s", role, test.rpc)
			require.Equal(t, isDenied, code == codes.PermissionDenied, "%s on %s", role, test.rpc)
		}
	}
}
