package cluster

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// A recovery from a lagging survivor lowers the index of the metadata group.
func TestRegisterLineageSurvivesALowerIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newTestCluster(t, 3).initialize().nodes[0]
		value := *node.register.Load().value.Load()
		m := &Manager{config: Config{FS: vfs.NewMem(), Directory: "/"}}
		peers := transport.New(transport.Config{NodeID: 1, AdvertiseAddress: "n:1", Listener: bufconn.Listen(1)})
		defer peers.Close()
		var err error
		m.host, err = host.Open(host.Config{
			FS: m.config.FS, Directory: "/raft", Transport: peers, Logger: slog.New(slog.DiscardHandler),
			Budget: memory.NewBudget("raft", 16<<20),
		})
		require.NoError(t, err)
		defer m.host.Close()

		path := m.getPath(registerFormat)
		storeAtIndex := func(index uint64) []byte {
			value.applied.Index = index
			require.NoError(t, (&register{manager: m}).storeValue(new(value)))
			content, err := safefile.ReadBytes(m.config.FS, path, registerFormat)
			require.NoError(t, err)
			return content
		}
		checkFile := func(format safefile.Format, content []byte) error {
			require.NoError(t, safefile.WriteBytes(m.config.FS, path, format, content))
			m.registerChanged = make(chan struct{}, 1)
			require.NoError(t, m.loadRegister())
			return m.checkLineage()
		}
		lost, older, latest := storeAtIndex(166), storeAtIndex(45), storeAtIndex(46)
		require.NoError(t, checkFile(registerFormat, latest))
		require.ErrorIs(t, checkFile(registerFormat, older), safefile.ErrMixedFiles)
		require.ErrorIs(t, checkFile(registerFormat, lost), safefile.ErrMixedFiles)

		checkVersion1 := func(recoveredVersion uint64) error {
			state := value.state.Clone()
			state.RecoveredVersion = recoveredVersion
			encoded, err := metadata.EncodeState(state)
			require.NoError(t, err)
			applied, err := value.applied.MarshalBinary()
			require.NoError(t, err)
			content := append(wire.AppendBytes(nil, applied), encoded.Data...)
			return checkFile(safefile.Format{Name: registerFormat.Name, Version: 1}, content)
		}
		require.ErrorIs(t, checkVersion1(0), safefile.ErrMixedFiles)
		require.NoError(t, checkVersion1(value.state.Version))
	})
}
