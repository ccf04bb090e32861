package store

import (
	"slices"

	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// minSharedPercent is the part of a file that blobs must fill for the next file to be shared. The other bytes
// of a shared file are garbage from the start, and count toward the retention of changes.
const minSharedPercent = 50

// SourceLocation is where a value is already durable, in one of a sequence of files whose written bytes never change.
type SourceLocation struct {
	Path string
	// FileNumber rises by one with each file, and is not 0.
	FileNumber uint32
	// FileBytes is the size of a full file.
	FileBytes int64
	Offset    uint32
}

// SetSourceLocator lets the commit point to the blobs for which locate returns true, instead of writing them.
// It receives the arguments of SetSharedPart, and the parts that a ChangeWriter has shared.
func (b *Batch) SetSourceLocator(locate func(value []byte) (SourceLocation, bool)) {
	b.locateSource = locate
}

// sourceFile describes the newest file in which a blob was located. The mutex of datalog.SharedBlobs guards it.
type sourceFile struct {
	number    uint32
	blobBytes int64
	// isShared means that the open segment of datalog.SharedBlobs links the file.
	isShared bool
}

// locateBlobs sets the source of each blob that has one, and returns one in the newest file.
func (b *Batch) locateBlobs() (newest SourceLocation) {
	for i := range b.blobs {
		source, exists := b.locateSource(b.blobs[i].value)
		if !exists {
			continue
		}
		b.blobs[i].sourceNumber, b.blobs[i].sourceOffset = source.FileNumber, source.Offset
		if source.FileNumber > newest.FileNumber {
			newest = source
		}
	}
	return newest
}

// shareBlobs moves the blobs that are in the shared file to datalog.SharedBlobs, and sets their pointers.
func (s *Store) shareBlobs(b *Batch) error {
	if b.locateSource == nil {
		return nil
	}
	newest := b.locateBlobs()
	if newest.FileNumber == 0 {
		return nil
	}
	s.blobWriter.streamMutexes[datalog.SharedBlobs].Lock()
	defer s.blobWriter.streamMutexes[datalog.SharedBlobs].Unlock()
	if err := s.getFailure(); err != nil {
		return err
	}
	current := &s.blobWriter.source
	b.countSourceBytes(current)
	if newest.FileNumber > current.number {
		if err := s.advanceSource(newest); err != nil {
			return err
		}
		b.countSourceBytes(current)
	}
	sharedBytes := 0
	for i := range b.blobs {
		if blob := &b.blobs[i]; current.isShared && blob.sourceNumber == current.number {
			blob.stream, sharedBytes = datalog.SharedBlobs, sharedBytes+len(blob.value)
		}
	}
	if sharedBytes == 0 {
		return nil
	}
	// The Raft log is truncated only after a flush, so shared bytes bring that flush closer like written ones.
	defer s.countAppended(sharedBytes)
	return s.appendBlobFrameLocked(b, b.blobs, datalog.SharedBlobs, 0)
}

func (b *Batch) countSourceBytes(file *sourceFile) {
	for i := range b.blobs {
		if b.blobs[i].sourceNumber == file.number && file.number != 0 {
			file.blobBytes += int64(len(b.blobs[i].value))
		}
	}
}

// advanceSource makes the file of next the current one, and shares it if blobs have filled its predecessor.
func (s *Store) advanceSource(next SourceLocation) (err error) {
	if err := s.log.CloseSharedSegment(); err != nil {
		s.blobWriter.source.isShared = false
		return err
	}
	current, predecessorBytes := &s.blobWriter.source, int64(0)
	if current.number+1 == next.FileNumber {
		predecessorBytes = current.blobBytes
	}
	*current = sourceFile{number: next.FileNumber}
	if 100*predecessorBytes >= s.minSharedPercent*next.FileBytes {
		current.isShared, err = s.log.ShareFile(next.Path, next.FileNumber)
	}
	return err
}

// listRetainedSources returns the FileNumbers whose segments the cleaner skips, because their removal would free
// no space. After an error it returns none: a needless copy is better than a cleaner that stops.
func (s *Store) listRetainedSources() []uint32 {
	isShared := func(segment datalog.Segment) bool { return segment.Stream == datalog.SharedBlobs }
	if s.config.ListSourceFiles == nil || !slices.ContainsFunc(s.log.ListSegments(), isShared) {
		return nil
	}
	numbers, err := s.config.ListSourceFiles()
	if err != nil {
		s.config.Logger.Warn("could not list the source files of shared blobs", "error", err)
	}
	return numbers
}
