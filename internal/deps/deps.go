//go:build deps

// Package deps pins the modules that the first packages are written against.
package deps

import (
	_ "github.com/HdrHistogram/hdrhistogram-go"
	_ "github.com/anishathalye/porcupine"
	_ "github.com/cockroachdb/pebble/v2"
	_ "github.com/dustin/go-humanize"
	_ "github.com/prometheus/client_golang/prometheus/promhttp"
	_ "github.com/alecthomas/kong"
	_ "github.com/stretchr/testify/require"
	_ "go.etcd.io/raft/v3"
	_ "golang.org/x/sync/semaphore"
	_ "golang.org/x/sys/cpu"
	_ "google.golang.org/genproto/googleapis/rpc/errdetails"
	_ "google.golang.org/grpc"
	_ "google.golang.org/protobuf/proto"
	_ "pgregory.net/rapid"
)
