package backup

import (
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func openMockS3(t *testing.T, handle http.HandlerFunc) Storage {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	storage, err := OpenStorage("s3://bucket/prefix", S3Config{Endpoint: server.URL, Region: "us-east-1", AccessKeyID: "key", SecretAccessKey: "secret"})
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
		storage, err := newS3Storage(test.bucket+"/prefix", S3Config{Region: test.region, AccessKeyID: "key", SecretAccessKey: "secret"})
		require.NoError(t, err)
		require.Equal(t, test.expected, storage.(*s3Storage).base.String())
	}
}
