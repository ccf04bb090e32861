// Package store keeps a node's base records, change logs, saved results and
// shard states.
//
// Each Batch is one frame of an append-only data log. Its large embeddings and payloads
// are blobs in separate segments. An in-memory directory maps key hashes to the records
// in that log, and a cleaner copies live records and blobs out of sparse segments. Open
// loads a checkpoint of the directory and replays the frames after it, without their blobs.
//
// A commit is durable only after a flush. A crash loses a suffix of the commits,
// which the Raft log then repeats.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/safefile"
	release "github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
	"github.com/lagbound/lagbound/internal/storage/resultstore"
)

const defaultBudgetBytes = 32 << 20

// ErrCorrupt reports damaged files. The node must be repaired from its peers.
var ErrCorrupt = safefile.ErrCorrupt

// Config configures Open.
type Config struct {
	FS        vfs.FS
	Directory string
	// BulkFS, unless nil, writes the checkpoint and the tables. On a full disk it must
	// fail instead of waiting, so that their partial files are deleted.
	BulkFS vfs.FS
	// TableBudget, unless nil, holds the tables of snapshots for which BulkFS has no space, in at most half of its limit.
	TableBudget *memory.Budget
	// MustExist makes a missing store ErrCorrupt instead of a new store.
	MustExist bool
	// Budget holds the directory, and determines GetRecordCapacity. The default
	// is a budget of 32 MiB.
	Budget *memory.Budget
	// MemtableBytes and CacheBytes size the store of saved results.
	MemtableBytes int64
	CacheBytes    int64
	// SegmentBytes is the size of the log's files. The default and maximum is
	// datalog.MaxSegmentBytes.
	SegmentBytes uint64
	// GetSegmentLimit, which may be nil, lowers SegmentBytes to what suits the disk's present size.
	GetSegmentLimit func() uint64
	// VersionGate selects the formats that the store writes. Nil selects the newest.
	VersionGate *release.Gate
	// IsDiskFull may be nil. While it returns true, the cleaner keeps less garbage.
	IsDiskFull func() bool
	// GetSpareBytes, which may be nil, returns the space for client writes. The cleaner keeps the garbage below it.
	GetSpareBytes func() int64
	// GetAvailableBytes returns all space that the store can use, and GetSurplusBytes the part that deletes do not
	// need. The cleaner exceeds the latter only for a copy that frees at least what it writes. Nil means no limit.
	GetAvailableBytes, GetSurplusBytes func() int64
	// GetMaxFrameBytes, which may be nil, returns the size above which a write to the log may wait for disk space.
	GetMaxFrameBytes func() int
	// SetCheckpointBytes, which may be nil, is told the disk space that the next checkpoint still needs.
	SetCheckpointBytes func(int64)
	// SetCompactionBytes is the same for the next compaction of saved results and delete markers.
	SetCompactionBytes func(int64)
	// SetGarbageBytes, which may be nil, is told what the cleaner could free if it had copyBytes for its first segment.
	// Both are 0 while GetAvailableBytes is positive.
	SetGarbageBytes func(garbageBytes, copyBytes int64)
	// ListSourceFiles, which may be nil, returns the SourceLocation.FileNumber of each file that its writer still keeps.
	ListSourceFiles func() ([]uint32, error)
	Logger          *slog.Logger
	// MaxRecordCount, unless 0, makes Open refuse a store with more records.
	MaxRecordCount int
	// OnFailure is called when the store finds corruption or cannot continue.
	OnFailure func(error)
}

// Store is safe for concurrent use. Its mutexes are acquired in the order in which
// they are declared.
type Store struct {
	hasUnverifiedResults atomic.Bool

	config  Config
	log     *datalog.Log
	results *resultstore.Store
	// maxInlineBytes is maxInlinePartBytes, except in a simulation.
	maxInlineBytes int
	// minSharedPercent is the constant of that name, except in a simulation.
	minSharedPercent int64

	// ownershipMutex keeps an install apart from the deletion of unowned data, and
	// from the opening of snapshots.
	ownershipMutex sync.Mutex
	// replacementMutex is held from the commit of a replacement until the
	// directory reflects it.
	replacementMutex sync.Mutex
	flusher          flusher
	writer           writer
	blobWriter       blobWriter
	// directoryMutex guards directory and current. They change only while
	// writer.mutex is held too, so either mutex allows reading them.
	directoryMutex sync.RWMutex
	directory      *keydir.Directory
	current        version
	pins           pinSet
	recentMarkers  recentMarkers

	maintenance maintenance
	// tableCount gives the table IDs. It starts at a random value, so that a table from
	// another Open never has the name that a frame refers to.
	tableCount atomic.Uint64
	// failure, once set, stops commits and checkpoints.
	failure atomic.Pointer[error]
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
}

// Open opens or creates the store in config.Directory.
func Open(config Config) (*Store, error) {
	config.SegmentBytes = min(cmp.Or(config.SegmentBytes, math.MaxUint64),
		failpoint.Vary[uint64](datalog.MaxSegmentBytes, 16<<10))
	if config.GetAvailableBytes == nil {
		config.GetAvailableBytes = func() int64 { return math.MaxInt64 }
	}
	if config.GetSurplusBytes == nil {
		config.GetSurplusBytes = config.GetAvailableBytes
	}
	config.BulkFS = cmp.Or(config.BulkFS, config.FS)
	config.Budget = cmp.Or(config.Budget, memory.NewBudget("store memory", defaultBudgetBytes))
	s := &Store{config: config, current: version{undo: &undoNode{}}, maxInlineBytes: failpoint.Vary(maxInlinePartBytes, 1)}
	s.minSharedPercent = failpoint.Vary[int64](minSharedPercent, 1)
	s.writer.usage, s.writer.stagingStarts, s.pins.pinned = segmentUsages{}, map[uint64]datalog.Position{}, map[*pin]struct{}{}
	s.flusher.wakeups, s.maintenance.wakeups = make(chan struct{}, 1), make(chan struct{}, 1)
	s.tableCount.Store(rand.Uint64() >> 1)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if err := s.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the store in %s: %w", config.Directory, err), s.Close())
	}
	s.flusher.durable = s.pinCurrent()
	s.tasks.Go(s.runFlusher)
	s.tasks.Go(s.runMaintenance)
	s.tasks.Go(s.runRemoval)
	return s, nil
}

func (s *Store) getPath(name string) string { return s.config.FS.PathJoin(s.config.Directory, name) }

func (s *Store) chooseSegmentBytes() uint64 {
	if s.config.GetSegmentLimit == nil {
		return s.config.SegmentBytes
	}
	return min(cmp.Or(s.config.GetSegmentLimit(), s.config.SegmentBytes), s.config.SegmentBytes)
}

func (s *Store) isDiskFull() bool { return s.config.IsDiskFull != nil && s.config.IsDiskFull() }

// fail stops the store, whose memory or files can no longer be trusted.
func (s *Store) fail(err error) error {
	if s.failure.CompareAndSwap(nil, &err) {
		s.config.OnFailure(err)
	}
	return err
}

func (s *Store) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// checkError returns err, after it stops the store if err is not recoverable.
func (s *Store) checkError(err error) error {
	if err != nil && (errors.Is(err, ErrCorrupt) || errors.Is(err, datalog.ErrSyncFailed)) {
		return s.fail(err)
	}
	return err
}

// GetRecordCapacity returns the number of records whose directory entries fit in
// Config.Budget. A commit beyond it succeeds, and takes Go heap.
func (s *Store) GetRecordCapacity() int { return int(s.config.Budget.Limit() / keydir.BytesPerEntry) }

// GetRecordCount returns the number of records of all shards.
func (s *Store) GetRecordCount() int {
	s.directoryMutex.RLock()
	defer s.directoryMutex.RUnlock()
	return s.directory.GetCount()
}

// Load describes the store's size and backlog.
type Load struct {
	DiskBytes uint64
	// CompactionDebt rises from 0 to 1 as garbage collection falls behind.
	CompactionDebt float64
}

// GetLoad returns the current Load.
func (s *Store) GetLoad() Load {
	diskBytes, debt := s.results.GetLoad()
	for _, segment := range s.log.ListSegments() {
		diskBytes += segment.GetDiskBytes()
	}
	return Load{DiskBytes: diskBytes + s.maintenance.checkpointBytes.Load(), CompactionDebt: max(debt, s.maintenance.getDebt())}
}

// Close closes the store without flushing. All views must be closed.
func (s *Store) Close() (err error) {
	s.cancel()
	s.tasks.Wait()
	if s.directory != nil {
		s.directory.Close()
	}
	if s.log != nil {
		err = s.log.Close()
	}
	if s.results != nil {
		err = errors.Join(err, s.results.Close())
	}
	return err
}
