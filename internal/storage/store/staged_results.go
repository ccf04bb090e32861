package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lagbound/lagbound/internal/base/safefile"
	release "github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/resultstore"
)

// A staged snapshot's results file is a sequence of result messages, which the install copies. From a segment's size
// on, the results are in tables that it links instead, and a resultTablesMessage ends the file.
var resultsFormat = safefile.Format{Name: "staged-results", Version: 1}

// GetInstallBytes returns the disk space that Install takes.
func (s *StagedSnapshot) GetInstallBytes() int64 { return s.copiedResultBytes }

// stageResults first makes the name of the table durable.
func (s *StagedSnapshot) stageResults(stream *messageReader) error {
	config := &s.store.config
	if err := safefile.SyncDirectory(config.FS, s.store.getPath(tablesName)); err != nil {
		return err
	}
	return safefile.Write(config.BulkFS, s.store.getTablePath(s.tableID, resultsSuffix), resultsFormat,
		func(writer io.Writer) error {
			stager := resultStager{staged: s, file: messageWriter{writer: writer}, groups: listResultGroups(s.State)}
			err := stream.visitResults(stager.addResult)
			if err == nil && stream.kind != endOfStream {
				err = fmt.Errorf("a snapshot has a message of kind %d, expected a result", stream.kind)
			}
			if err := errors.Join(err, stager.closeTable()); err != nil || stager.tableCount == 0 {
				return err
			}
			if err := safefile.SyncDirectory(config.FS, s.store.getPath(tablesName)); err != nil {
				return err
			}
			return stager.file.write(resultTablesMessage, binary.AppendUvarint(nil, stager.tableCount))
		})
}

// resultStager writes the results of a snapshot.
type resultStager struct {
	staged *StagedSnapshot
	file   messageWriter
	// groups are those that may still follow, in order.
	groups     []resultstore.Group
	lastKey    resultstore.Key
	table      *resultstore.TableWriter
	tableCount uint64
}

func (r *resultStager) addResult(key resultstore.Key, value []byte) (err error) {
	s := r.staged
	groupIndex := slices.Index(r.groups, key.GetGroup())
	if groupIndex < 0 {
		return fmt.Errorf("snapshot result %x is outside shard %d, or its generation is out of order", key, s.State.ID)
	}
	r.groups = r.groups[groupIndex:]
	gate := s.store.config.VersionGate
	if s.copiedResultBytes < int64(s.store.log.GetSegmentBytes()) || !gate.IsActive(release.ResultTables) {
		s.copiedResultBytes += int64(len(key) + len(value))
		return r.file.write(resultMessage, key[:], value)
	}
	isNewGroup := key.GetGroup() != r.lastKey.GetGroup()
	if !isNewGroup && slices.Compare(key[:], r.lastKey[:]) <= 0 {
		return fmt.Errorf("snapshot result %x follows %x, expected ascending keys", key, r.lastKey)
	}
	if r.lastKey = key; r.table == nil || isNewGroup || r.table.IsFull() {
		if err := r.closeTable(); err != nil {
			return err
		}
		path := s.store.getResultTablePath(s.tableID, r.tableCount)
		if r.table, err = s.store.results.CreateTable(s.store.config.BulkFS, path); err != nil {
			return err
		}
		r.tableCount++
	}
	return r.table.Add(key, value)
}

func (r *resultStager) closeTable() error {
	table := r.table
	if r.table = nil; table == nil {
		return nil
	}
	return table.Close()
}

// visitResults visits the current and the later messages, up to the first that is no result.
func (r *messageReader) visitResults(visit func(resultstore.Key, []byte) error) error {
	for r.kind == resultMessage {
		if len(r.fields[0]) != len(resultstore.Key{}) {
			return fmt.Errorf("a snapshot has a result with a key of %d bytes, expected %d", len(r.fields[0]), len(resultstore.Key{}))
		}
		if err := visit(resultstore.Key(r.fields[0]), r.fields[1]); err != nil {
			return err
		}
		if err := r.advance(); err != nil {
			return err
		}
	}
	return nil
}

// deleteReplacedResults deletes the saved results and markers of a shard, and returns their spans. Generations that it
// shares with another replica are closed, so they are already equal, and must stay readable. That replica reads no
// marker in this shard's range.
func (s *Store) deleteReplacedResults(shardID uint64) (spans []resultstore.Span, _ error) {
	states, err := s.listStatesAndUnpin(s.pinCurrent())
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(states, func(state *ShardState) bool { return state.ID == shardID })
	if index < 0 {
		return nil, fmt.Errorf("the installed shard %d has no state", shardID)
	}
	groups := listResultGroups(states[index])
	for _, generation := range states[index].Markers.Generations {
		spans = append(spans, generation.getSpan(states[index].Range))
		if err := s.results.DeleteSpan(spans[len(spans)-1]); err != nil {
			return nil, err
		}
	}
	groups = removeReferencedGroups(groups, slices.Delete(states, index, index+1))
	for _, group := range groups {
		spans = append(spans, group.GetSpan())
		if err := s.results.DeleteSpan(group.GetSpan()); err != nil {
			return nil, err
		}
	}
	return spans, nil
}

// loadInstalledResults replaces the saved results of a shard whose install is durable.
func (s *Store) loadInstalledResults(installed install) error {
	deletedSpans, err := s.deleteReplacedResults(installed.shardID)
	if err != nil {
		return err
	}
	var paths []string
	err = safefile.Read(s.config.FS, s.getTablePath(installed.tableID, resultsSuffix), resultsFormat,
		func(reader io.Reader) error {
			stream := &messageReader{reader: reader}
			if err := stream.advance(); err != nil {
				return err
			}
			if err := stream.visitResults(s.results.Restore); err != nil || stream.kind == endOfStream {
				return err
			}
			if stream.kind != resultTablesMessage {
				return fmt.Errorf("%w: staged results have a message of kind %d", ErrCorrupt, stream.kind)
			}
			for index := range new(wire.NewDecoder(stream.fields[0])).ReadUvarint() {
				paths = append(paths, s.getResultTablePath(installed.tableID, index))
			}
			return stream.advance()
		})
	if err != nil || len(paths) == 0 {
		return err
	}
	return s.results.Ingest(s.ctx, paths, deletedSpans)
}
