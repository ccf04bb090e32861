package rundir

import (
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lagbound/lagbound/internal/base/lineage"
)

var (
	previousEpoch = lineage.Stamp{Epoch: 1, Counter: 4}
	synced        = lineage.Stamp{Epoch: 3, Counter: 10}
	nextEpoch     = lineage.Stamp{Epoch: 5, Counter: 11}
)

// runProcess opens a log that ends with last, runs actions, and returns the verdict.
func runProcess(t testing.TB, config Config, last lineage.Stamp, actions ...func(*Directory) error) Verdict {
	d, err := Open(config)
	require.NoError(t, err)
	require.NoError(t, d.BeginEpoch(last, nextEpoch))
	for _, action := range actions {
		require.NoError(t, action(d))
	}
	require.NoError(t, d.Close())
	return d.GetVerdict()
}

func recordSync(stamp lineage.Stamp) func(*Directory) error {
	return func(d *Directory) error { return d.RecordSync(stamp) }
}

// newStampedConfig returns a directory whose last process was confirmed, and reached synced.
func newStampedConfig(t testing.TB) Config {
	config := Config{FS: vfs.Default, Root: t.TempDir(), NodeID: 7, PeerAddress: "n1:7402", BootID: "first"}
	require.Equal(t, Absent, runProcess(t, config, lineage.Stamp{},
		recordSync(previousEpoch), (*Directory).StartTracking, recordSync(synced)))
	return config
}

func TestOnlyACompleteLogOfTheSameEpochMatches(t *testing.T) {
	for last, expected := range map[lineage.Stamp]Verdict{
		synced:                             Matching,
		{Epoch: synced.Epoch, Counter: 11}: Matching, // A kill has followed the sync.
		{Epoch: synced.Epoch, Counter: 9}:  Mismatched,
		previousEpoch:                      Mismatched,
		nextEpoch:                          Mismatched,
		{}:                                 Mismatched,
	} {
		require.Equal(t, expected, runProcess(t, newStampedConfig(t), last), last)
	}
}

func TestStampAndFactsBelongToOneNodeAddressAndBoot(t *testing.T) {
	requireFact := func(expected bool) func(*Directory) error {
		return func(d *Directory) error {
			exists, err := d.HasFact("a")
			require.Equal(t, expected, exists)
			return err
		}
	}
	for _, modify := range []func(*Config){
		func(c *Config) { c.NodeID++ }, func(c *Config) { c.PeerAddress = "n2:7402" }, func(c *Config) { c.BootID = "second" },
	} {
		original := newStampedConfig(t)
		runProcess(t, original, synced, func(d *Directory) error { return d.RecordFact("a") })
		other := original
		modify(&other)
		require.Equal(t, Absent,
			runProcess(t, other, synced, requireFact(false), recordSync(nextEpoch), (*Directory).StartTracking))
		require.Equal(t, Matching, runProcess(t, original, synced, requireFact(true)))
	}
}

func TestEitherEpochMatchesUntilTheFirstSync(t *testing.T) {
	for _, last := range []lineage.Stamp{synced, nextEpoch} {
		config := newStampedConfig(t)
		runProcess(t, config, synced)
		require.Equal(t, Matching, runProcess(t, config, last, recordSync(nextEpoch)))
		require.Equal(t, Mismatched, runProcess(t, config, synced))
	}
}

func TestUnconfirmedProcessLeavesTheStampAlone(t *testing.T) {
	config := newStampedConfig(t)
	require.Equal(t, Mismatched, runProcess(t, config, previousEpoch, recordSync(nextEpoch)))
	require.Equal(t, Mismatched, runProcess(t, config, nextEpoch))
	require.Equal(t, Matching, runProcess(t, config, synced))
}

func TestRevocationLastsUntilALaterProcessIsConfirmed(t *testing.T) {
	config := newStampedConfig(t)
	runProcess(t, config, synced, (*Directory).RevokeStamp, (*Directory).StartTracking, recordSync(synced))
	require.Equal(t, Revoked, runProcess(t, config, synced, recordSync(synced)))
	require.Equal(t, Revoked, runProcess(t, config, synced, recordSync(synced), (*Directory).StartTracking))
	require.Equal(t, Matching, runProcess(t, config, synced))
}

func TestTruncatedStampMatchesNothing(t *testing.T) {
	config := newStampedConfig(t)
	runProcess(t, config, synced, func(d *Directory) error { return os.Truncate(d.getPath(stampName), stampFileBytes-1) })
	require.NotEqual(t, Matching, runProcess(t, config, synced))
}

func TestSecondProcessIsRefusedAndRemovalLeavesNothing(t *testing.T) {
	config := newStampedConfig(t)
	runProcess(t, config, synced, func(*Directory) error {
		_, err := Open(config)
		require.ErrorContains(t, err, "in use by another process")
		return Remove(config)
	})
	entries, err := os.ReadDir(config.Root)
	require.NoError(t, err)
	require.Empty(t, entries)
}

// H535
func TestFailedWritesStopNoNodeAndLeaveNoOutdatedStamp(t *testing.T) {
	for seed := range uint64(50) {
		random, isFull, errorCount := rand.New(rand.NewPCG(seed, 0)), false, 0
		config := Config{Root: "/run", NodeID: 7, OnWriteError: func(error) { errorCount++ }}
		config.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull && operation.Kind == errorfs.OpFileWriteAt {
				return syscall.ENOSPC
			}
			return nil
		}))
		last, expectedErrorCount := synced, 0
		runProcess(t, config, previousEpoch, recordSync(last), (*Directory).StartTracking, func(d *Directory) error {
			for range 1 + random.IntN(8) {
				wasFull := isFull
				if isFull = random.IntN(2) == 0; isFull && !wasFull {
					expectedErrorCount++
				}
				last.Counter++
				require.NoError(t, d.RecordSync(last))
				require.Equal(t, isFull, d.LacksStamp())
			}
			return nil
		})
		require.Equal(t, expectedErrorCount, errorCount)
		require.NotEqual(t, Matching, runProcess(t, config, lineage.Stamp{Epoch: last.Epoch, Counter: last.Counter - 1}))
		require.Equal(t, !isFull, runProcess(t, config, last) == Matching, "seed %d", seed)
	}
}

// TMPDIR selects the file system.
func BenchmarkRecordSync(b *testing.B) {
	runProcess(b, newStampedConfig(b), synced, func(d *Directory) (err error) {
		for b.Loop() {
			err = d.RecordSync(synced)
		}
		return err
	})
}
