// Package store keeps a node's base records, change logs, saved results and
// shard states in one Pebble instance.
//
// Pebble runs without its own log, so a commit is durable only after a flush. A
// crash loses a suffix of the commits, which the Raft log then repeats.
package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/safefile"
)

const (
	formatVersion = 1

	// separatedValueBytes is the size from which values go to blob files, where
	// compactions do not rewrite them: large embeddings and change log chunks.
	separatedValueBytes = 1024

	// Pebble stops writes at stopSublevelCount. Admission slows from
	// slowSublevelCount, so that committed entries never wait for a compaction.
	slowSublevelCount = 12
	stopSublevelCount = 40
)

// ErrCorrupt reports damaged files. The node must be repaired from its peers.
var ErrCorrupt = safefile.ErrCorrupt

// Config configures Open.
type Config struct {
	FS        vfs.FS
	Directory string
	// MustExist makes a missing store ErrCorrupt instead of a new store.
	MustExist     bool
	MemtableBytes int64
	CacheBytes    int64
	Logger        *slog.Logger
	// OnFailure is called when Pebble finds corruption or cannot continue.
	OnFailure func(error)
}

// Store is safe for concurrent use.
type Store struct {
	config  Config
	options *pebble.Options
	db      *pebble.DB

	flushCount    atomic.Uint64
	flushRequests chan struct{}
	flusher       sync.WaitGroup

	// ownershipMutex keeps an install from claiming data that is being deleted
	// as unowned.
	ownershipMutex sync.Mutex
	stagingCount   atomic.Uint64
}

// Open opens or creates the store in config.Directory.
func Open(config Config) (*Store, error) {
	s := &Store{config: config, flushRequests: make(chan struct{}, 1)}
	if err := config.FS.RemoveAll(s.getStagingDirectory()); err != nil {
		return nil, err
	}
	if err := safefile.CreateDirectory(config.FS, s.getStagingDirectory()); err != nil {
		return nil, err
	}
	s.options = s.newOptions()
	var err error
	if s.db, err = pebble.Open(config.Directory, s.options); err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", config.Directory, classifyError(err))
	}
	if err := s.checkFormat(); err != nil {
		return nil, errors.Join(classifyError(err), s.db.Close())
	}
	s.flusher.Go(func() {
		for range s.flushRequests {
			if err := s.Flush(); err != nil {
				config.OnFailure(err)
			}
		}
	})
	return s, nil
}

func (s *Store) newOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                 s.config.FS,
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		ErrorIfNotExists:   s.config.MustExist,
		// Pebble deducts its memtables from the cache size.
		CacheSize:                   s.config.CacheBytes + 2*s.config.MemtableBytes,
		MemTableSize:                uint64(s.config.MemtableBytes),
		MemTableStopWritesThreshold: 2,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       stopSublevelCount,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      pebbleLogger{s.config},
		EventListener: &pebble.EventListener{
			FlushEnd: func(pebble.FlushInfo) { s.flushCount.Add(1) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				s.config.OnFailure(fmt.Errorf("%w: %s: %w", ErrCorrupt, info.Path, info.Details))
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Without Pebble's log, an ingestion queued as a memtable would not be durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: separatedValueBytes, MaxBlobReferenceDepth: 10,
			RewriteMinimumAge: 30 * time.Second, TargetGarbageRatio: 0.3,
		}
	}
	options.EnsureDefaults()
	return options
}

func (s *Store) checkFormat() error {
	key, expected := newKey(formatTable), []byte{formatVersion}
	stored, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return s.db.Set(key, expected, pebble.NoSync)
	}
	if err != nil {
		return err
	}
	defer closer.Close()
	if !bytes.Equal(stored, expected) {
		return fmt.Errorf("%w: the store has version %d, and this build reads version %d", safefile.ErrUnsupportedVersion, stored, expected)
	}
	return nil
}

func classifyError(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// Flush makes all earlier commits durable.
func (s *Store) Flush() error { return s.db.Flush() }

// RequestFlush starts a Flush without waiting for it.
func (s *Store) RequestFlush() {
	select {
	case s.flushRequests <- struct{}{}:
	default:
	}
}

// GetFlushCount returns a number that changes after every flush.
func (s *Store) GetFlushCount() uint64 { return s.flushCount.Load() }

// Load describes the store's size and backlog.
type Load struct {
	DiskBytes uint64
	// CompactionDebt rises from 0 to 1 as Pebble approaches a write stall.
	CompactionDebt float64
}

// GetLoad returns the current Load.
func (s *Store) GetLoad() Load {
	metrics := s.db.Metrics()
	debt := float64(metrics.Levels[0].Sublevels-slowSublevelCount) / (stopSublevelCount - slowSublevelCount)
	return Load{DiskBytes: metrics.DiskSpaceUsage(), CompactionDebt: min(max(debt, 0), 1)}
}

// Close closes the store without flushing. All views must be closed.
func (s *Store) Close() error {
	close(s.flushRequests)
	s.flusher.Wait()
	return s.db.Close()
}

type pebbleLogger struct{ config Config }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.config.Logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.config.Logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return, because Pebble's state is undefined afterwards.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.config.OnFailure(fmt.Errorf(format, arguments...))
	select {}
}
