package cli

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/ports/porttest"
	"github.com/lagbound/lagbound/test/testtier"
)

func selectAddress(t *testing.T) string {
	listener := porttest.Listen(t)
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}

func TestNodeServesAndStopsWhateverHappensToItsLog(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, breakPipe := range map[string]func(reader, writer *os.File){
		"closed": func(reader, _ *os.File) { require.NoError(t, reader.Close()) },
		"full": func(_, writer *os.File) {
			require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
			_, err := writer.Write(make([]byte, 16<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			breakPipe(reader, writer)
			address := selectAddress(t)
			node := exec.CommandContext(t.Context(), os.Args[0], "node", "--name", "n1", "--data-dir", t.TempDir(),
				"--run-dir", filepath.Join(t.TempDir(), "run"), "--grpc-addr", address,
				"--http-addr", selectAddress(t), "--peer-addr", selectAddress(t))
			node.Stderr = writer
			require.NoError(t, node.Start())
			for _, arguments := range [][]string{{"init", "--replicas", "1", "--dimensions", "2"}, {"put", "a", "{}"}} {
				var output bytes.Buffer
				arguments = append(arguments, "--endpoints", " "+address+",\n", "--timeout", "1m", "--connect-timeout", "1m")
				require.Zero(t, Run(arguments, &bytes.Buffer{}, &output, &output), output.String())
			}
			require.NoError(t, node.Process.Signal(os.Interrupt))
			require.NoError(t, node.Wait())
		})
	}
}
