package store

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// encodeChanges writes the retained changes after the last gap. It includes an
// ancestor's changes outside the shard's range, because the recipient may hold a
// shard that was split from this one and reads the same log.
func (s *Snapshot) encodeChanges(view *View, stream *messageWriter) error {
	unfiltered := s.State.Clone()
	unfiltered.Range = record.FullRange
	logs, after := unfiltered.listLogs(), unfiltered.Sequence
	for after > 0 {
		run, _, exists := view.pin.findRun(logs, after)
		if !exists {
			break
		}
		after = run.firstSequence - 1
	}
	var writer ChangeWriter
	var writeError error
	_, err := view.ScanChanges(unfiltered, after, func(change *Change) bool {
		if writer.Append(change); writer.GetSize() >= chunkBytes || change.Sequence == unfiltered.Sequence {
			writeError = stream.write(changesMessage, writer.buffer)
			writer.Reset()
		}
		return writeError == nil
	})
	if err != nil {
		return err
	}
	return writeError
}

// stageChanges leaves stream at the first message that is not a chunk. All chunks
// join the shard's own log, those of its ancestors too.
func (s *StagedSnapshot) stageChanges(stream *messageReader) error {
	var writer ChangeWriter
	var reader changeReader
	var lastSequence uint64
	for stream.kind == changesMessage {
		decoder := wire.NewDecoder(stream.fields[0])
		sequence := reader.startChunk(&decoder)
		if sequence == 0 || !decoder.HasMore() || lastSequence != 0 && sequence != lastSequence+1 {
			return fmt.Errorf("a snapshot's chunk at sequence %d is empty or does not follow sequence %d", sequence, lastSequence)
		}
		for ; decoder.HasMore(); sequence++ {
			reader.readChange(&decoder, sequence)
			if decoder.Err() != nil || sequence == 0 || reader.hasBlob {
				return fmt.Errorf("%w: change %d of a snapshot", wire.ErrMalformed, sequence)
			}
			if err := reader.loadParts(s.store); err != nil {
				return err
			}
			writer.Append(&reader.change)
			lastSequence = sequence
		}
		if err := stream.advance(); err != nil {
			return err
		}
		if writer.GetSize() >= stagedBatchBytes || stream.kind != changesMessage {
			if err := s.commitChanges(&writer); err != nil {
				return err
			}
			writer.Reset()
		}
	}
	if lastSequence != 0 && lastSequence != s.State.Sequence {
		return fmt.Errorf("a snapshot's changes end at sequence %d, expected %d", lastSequence, s.State.Sequence)
	}
	return nil
}

// commitChanges drops these and all earlier changes if the disk is full, as the retention of the change feed would.
func (s *StagedSnapshot) commitChanges(writer *ChangeWriter) error {
	if s.store.isDiskFull() {
		s.logs = logTable{}
		return nil
	}
	batch := s.store.NewBatch()
	batch.staged = s
	batch.AppendChanges(s.State.ID, writer)
	return batch.Commit()
}

// listChunks returns the staged changes for the edit that installs them.
func (s *StagedSnapshot) listChunks() (chunks []loggedChunk) {
	for i, run := range s.logs.getLog(s.State.ID).runs {
		if i == 0 {
			// Its pointer does not lead to the log's previous run, so they must not merge.
			run.cost = maxRunCost
		}
		chunks = append(chunks, loggedChunk{s.State.ID, run})
	}
	return chunks
}
