package backup

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

func openMockS3(t *testing.T, handle http.HandlerFunc) Storage {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	storage, err := OpenStorage("s3://bucket/prefix", S3Config{
		Endpoint: server.URL, Region: "us-east-1", AccessKeyID: "key", SecretAccessKey: "secret",
	})
	require.NoError(t, err)
	return storage
}

func TestTransientWriteFailuresAreRetried(t *testing.T) {
	for body, statusCode := range map[string]int{
		`<?xml version="1.0"?><Error><Code>InternalError</Code></Error>`: http.StatusOK,
		"<Error><Code>SlowDown</Code></Error>":                           http.StatusServiceUnavailable,
		"<Error><Code>RequestTimeout</Code></Error>":                     http.StatusBadRequest,
		"too many requests":                                              http.StatusTooManyRequests,
	} {
		t.Run(http.StatusText(statusCode), func(t *testing.T) {
			var requestCount atomic.Int32
			storage := openMockS3(t, func(writer http.ResponseWriter, _ *http.Request) {
				if requestCount.Add(1) == 1 {
					http.Error(writer, body, statusCode)
				}
			})
			require.NoError(t, storage.WriteObject(t.Context(), "object", []byte("content")))
			require.EqualValues(t, 2, requestCount.Load())
		})
	}
}

func TestTruncatedBodyIsRetried(t *testing.T) {
	const content = "<Error>an object may have any content</Error>"
	var requestCount atomic.Int32
	storage := openMockS3(t, func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			writer.Header().Set("Content-Length", "1000")
		}
		_, _ = io.WriteString(writer, content)
	})
	data, err := storage.ReadObject(t.Context(), "object")
	require.NoError(t, err)
	require.Equal(t, content, string(data))
	require.EqualValues(t, 2, requestCount.Load())
}

func TestWriteHasTheChecksumThatObjectLockRequires(t *testing.T) {
	storage := openMockS3(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if digest := md5.Sum(body); request.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(digest[:]) {
			http.Error(writer, "<Error><Code>InvalidRequest</Code></Error>", http.StatusBadRequest)
		}
	})
	require.NoError(t, storage.WriteObject(t.Context(), "object", []byte("content")))
}

func TestDefaultEndpointIsInTheRegionsPartition(t *testing.T) {
	for _, test := range []struct{ bucket, region, expected string }{
		{"a", "eu-west-1", "https://a.s3.eu-west-1.amazonaws.com/prefix"},
		{"a.b", "us-gov-west-1", "https://s3.us-gov-west-1.amazonaws.com/a.b/prefix"},
		{"a", "cn-north-1", "https://a.s3.cn-north-1.amazonaws.com.cn/prefix"},
		{"a", "eusc-de-east-1", "https://a.s3.eusc-de-east-1.amazonaws.eu/prefix"},
	} {
		storage, err := newS3Storage(test.bucket+"/prefix", S3Config{
			Region: test.region, AccessKeyID: "key", SecretAccessKey: "secret",
		})
		require.NoError(t, err)
		require.Equal(t, test.expected, storage.(*s3Storage).base.String())
	}
}

// transportFunc answers requests without a network, so that a test can use a fake clock.
type transportFunc func(*http.Request) (statusCode int, body string, err error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	statusCode, body, err := f(request)
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: statusCode, Body: io.NopCloser(strings.NewReader(body)), Request: request}, nil
}

func openFakeS3(t *testing.T, config S3Config, transport transportFunc) Storage {
	config.AccessKeyID, config.SecretAccessKey, config.Endpoint = "key", "secret", "http://127.0.0.1"
	storage, err := newS3Storage("bucket", config)
	require.NoError(t, err)
	storage.(*s3Storage).client.Transport = transport
	return storage
}

func TestThrottlingIsRetriedUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttlingEnd := time.Now().Add(9 * time.Minute)
		storage := openFakeS3(t, S3Config{RetryTimeout: 10 * time.Minute}, func(*http.Request) (int, string, error) {
			if time.Now().Before(throttlingEnd) {
				return http.StatusServiceUnavailable, "<Error><Code>SlowDown</Code></Error>", nil
			}
			return http.StatusOK, "", nil
		})
		require.NoError(t, storage.WriteObject(t.Context(), "object", nil))

		start := time.Now()
		throttlingEnd = start.Add(time.Hour)
		require.ErrorContains(t, storage.WriteObject(t.Context(), "object", nil), "SlowDown")
		require.Equal(t, 10*time.Minute, time.Since(start))
	})
}

func TestEndpointThatNeverRespondsFailsQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		storage := openFakeS3(t, S3Config{RetryTimeout: time.Hour}, func(*http.Request) (int, string, error) {
			return 0, "", io.ErrClosedPipe
		})
		require.ErrorIs(t, storage.WriteObject(t.Context(), "object", nil), io.ErrClosedPipe)
		require.Equal(t, s3DefaultRetryTimeout, time.Since(start))
	})
}

func TestExpiredCredentialsAreRenewedByTheCommand(t *testing.T) {
	path, currentToken := filepath.Join(t.TempDir(), "credentials.json"), ""
	rotateToken := func(token string) {
		const format = `{"Version": 1, "AccessKeyId": "key", "SecretAccessKey": "secret", "SessionToken": %q}`
		currentToken = token
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, format, token), 0o600))
	}
	checkToken := func(request *http.Request) (int, string, error) {
		if request.Header.Get("X-Amz-Security-Token") != currentToken {
			return http.StatusBadRequest, "<Error><Code>ExpiredToken</Code></Error>", nil
		}
		return http.StatusOK, "", nil
	}
	storage := openFakeS3(t, S3Config{CredentialsCommand: fmt.Sprintf("cat %q", path), RetryTimeout: time.Hour}, checkToken)
	for _, token := range []string{"first", "second"} {
		rotateToken(token)
		require.NoError(t, storage.WriteObject(t.Context(), "object", nil))
	}
	withoutCommand := openFakeS3(t, S3Config{SessionToken: "first", RetryTimeout: time.Hour}, checkToken)
	require.ErrorIs(t, withoutCommand.WriteObject(t.Context(), "object", nil), errExpiredCredentials)
}

func TestMalformedCredentialsAreNotInTheError(t *testing.T) {
	const keys = `{"Version": 1, "AccessKeyId": "key", "SecretAccessKey": "hunter2"`
	for name, output := range map[string]string{
		"a warning before them": "Warning: the profile is deprecated\n" + keys + "}",
		"truncated":             keys,
		"invalid expiration":    keys + `, "Expiration": "tomorrow"}`,
		"environment variables": "export AWS_SECRET_ACCESS_KEY=hunter2",
	} {
		path := filepath.Join(t.TempDir(), "credentials")
		require.NoError(t, os.WriteFile(path, []byte(output), 0o600))
		storage := openFakeS3(t, S3Config{CredentialsCommand: fmt.Sprintf("cat %q", path)}, nil)
		err := storage.WriteObject(t.Context(), "object", nil)
		require.NotContains(t, fmt.Sprint(err), "hunter2", name)
		require.ErrorContains(t, err, "its output is not the JSON of a credential_process", name)
	}
}

// slowLink transfers one byte of a body in each second, and stalls at the byte stallIndexes[n] of request n.
type slowLink struct {
	stallIndexes []int
	requestCount int
}

type slowBody struct {
	ctx        context.Context
	source     io.Reader
	stallIndex int
}

func (b *slowBody) Read(buffer []byte) (int, error) {
	if b.stallIndex--; b.stallIndex == -1 {
		<-b.ctx.Done()
	}
	if !concurrent.Sleep(b.ctx, time.Second) {
		return 0, context.Cause(b.ctx)
	}
	return b.source.Read(buffer[:1])
}

func (l *slowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	body := &slowBody{request.Context(), strings.NewReader(strings.Repeat("x", 300)), -1}
	if l.requestCount < len(l.stallIndexes) {
		body.stallIndex = l.stallIndexes[l.requestCount]
	}
	l.requestCount++
	response := &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body), Request: request}
	if request.Method == http.MethodGet {
		return response, nil
	}
	body.source, response.Body = request.Body, http.NoBody
	_, err := io.ReadAll(body)
	return response, err
}

// bufferingProxy reads each request at once, and responds to request n after delays[n].
type bufferingProxy struct {
	delays       []time.Duration
	requestCount int
}

func (p *bufferingProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body != nil {
		if _, err := io.ReadAll(request.Body); err != nil {
			return nil, err
		}
	}
	if trace := httptrace.ContextClientTrace(request.Context()); trace != nil {
		trace.WroteRequest(httptrace.WroteRequestInfo{})
	}
	delay := p.delays[min(p.requestCount, len(p.delays)-1)]
	if p.requestCount++; !concurrent.Sleep(request.Context(), delay) {
		return nil, context.Cause(request.Context())
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Request: request}, nil
}

// R662, R521
func TestLateResponseIsAcceptedAndMissingOneIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage := openFakeS3(t, S3Config{RetryTimeout: time.Minute}, nil).(*s3Storage)
		proxy := &bufferingProxy{delays: []time.Duration{110 * time.Second, time.Hour, 110 * time.Second}}
		storage.client.Transport = proxy
		_, err := storage.ReadObject(t.Context(), "object")
		require.NoError(t, err)
		require.NoError(t, storage.WriteObject(t.Context(), "object", []byte("data")))
		require.Equal(t, 3, proxy.requestCount)
	})
}

func TestTransferIsLimitedOnlyByItsTimeWithoutProgress(t *testing.T) {
	for _, stallIndexes := range [][]int{nil, {0}, {200}, {300}, {0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			storage := openFakeS3(t, S3Config{RetryTimeout: time.Minute}, nil).(*s3Storage)
			storage.hasResponded.Store(true)
			link := &slowLink{stallIndexes: stallIndexes}
			storage.client.Transport = link
			data, err := storage.ReadObject(t.Context(), "object")
			require.NoError(t, err)
			require.Len(t, data, 300)
			require.Equal(t, len(stallIndexes)+1, link.requestCount)

			link.requestCount = 0
			require.NoError(t, storage.WriteObject(t.Context(), "object", data))
			require.Equal(t, len(stallIndexes)+1, link.requestCount)

			link.stallIndexes, link.requestCount = make([]int, 100), 0
			start := time.Now()
			require.ErrorContains(t, storage.WriteObject(t.Context(), "object", data), "no progress for 20s")
			require.LessOrEqual(t, time.Since(start), 100*time.Second)
		})
	}
}
