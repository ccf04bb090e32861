package datalog

import (
	"fmt"
	"io"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
)

const manifestName = "manifest"

// The manifest's version also covers the frames. Version 1 has only the number and size
// of each segment. Version 2 adds the stamps, and version 3 the streams. Version 4 adds SharedBlobs.
var manifestFormat = safefile.Format{Name: "data-log-manifest", Version: 4, OldestVersion: 1}

// unsharedVersion is written unless a segment is in SharedBlobs. Release 0.5.0 reads it.
const unsharedVersion = 3

// manifest describes the durable part of the log.
type manifest struct {
	// The counter of a stamp in history is the address of the log's end.
	history      lineage.History
	witnessStamp lineage.Stamp
	// lastRetired is the highest number of a segment of MainStream that was retired, or 0.
	lastRetired uint64
	// lastNumber is the highest number that was ever listed or retired.
	lastNumber uint64
	segments   []Segment
}

func (c Config) getManifestPath() string { return c.FS.PathJoin(c.Directory, manifestName) }

func (c Config) writeManifest(m *manifest) error {
	content := wire.AppendUvarints(m.witnessStamp.Append(m.history.Append(nil)), m.lastRetired, m.lastNumber)
	format := manifestFormat
	format.Version = unsharedVersion
	for _, segment := range m.segments {
		content = wire.AppendUvarints(content, segment.Number, segment.Size, segment.epoch,
			uint64(segment.Stream), segment.WrittenAt.Segment, segment.WrittenAt.Offset)
		if segment.Stream == SharedBlobs {
			content = wire.AppendUvarints(segment.lastShared.Append(content), uint64(segment.SourceNumber))
			format = manifestFormat
		}
	}
	return safefile.WriteBytes(c.FS, c.getManifestPath(), format, content)
}

func (c Config) readManifest() (*manifest, error) {
	m := &manifest{}
	return m, safefile.Read(c.FS, c.getManifestPath(), manifestFormat, func(reader io.Reader) error {
		content, err := io.ReadAll(reader)
		if err != nil {
			return err
		}
		decoder := wire.NewDecoder(content)
		if safefile.GetVersion(reader) == 1 {
			m.decodeVersion1(&decoder)
		} else {
			m.decode(&decoder, safefile.GetVersion(reader))
		}
		if err := decoder.Finish(); err != nil {
			return fmt.Errorf("%w: %w", safefile.ErrCorrupt, err)
		}
		return nil
	})
}

func (m *manifest) decode(decoder *wire.Decoder, version uint32) {
	hasStreams := version >= 3
	m.history, m.witnessStamp = lineage.ReadHistory(decoder), lineage.ReadStamp(decoder)
	m.lastRetired = decoder.ReadUvarint()
	if hasStreams {
		m.lastNumber = decoder.ReadUvarint()
	}
	for decoder.HasMore() {
		segment := Segment{Number: decoder.ReadUvarint(), Size: decoder.ReadUvarint(), epoch: decoder.ReadUvarint()}
		segment.WrittenAt = segment.getEnd()
		if hasStreams {
			segment.Stream = Stream(decoder.ReadUvarint())
			segment.WrittenAt = Position{decoder.ReadUvarint(), decoder.ReadUvarint()}
		}
		if segment.Stream == SharedBlobs {
			segment.lastShared, segment.SourceNumber = ReadPointer(decoder), uint32(decoder.ReadUvarint())
		}
		m.segments, m.lastNumber = append(m.segments, segment), max(m.lastNumber, segment.Number)
	}
}

// decodeVersion1 assigns all segments to epoch 0.
func (m *manifest) decodeVersion1(decoder *wire.Decoder) {
	var end Position
	for decoder.HasMore() {
		segment := Segment{Number: decoder.ReadUvarint(), Size: decoder.ReadUvarint()}
		// Once the slots have wrapped around, a gap may be a number that StartFrame skipped.
		if segment.Number > end.Segment+1 && segment.Number < 1<<slotBits {
			m.lastRetired = segment.Number - 1
		}
		segment.WrittenAt = segment.getEnd()
		m.segments, end = append(m.segments, segment), segment.getEnd()
	}
	m.lastNumber = end.Segment
	m.history = lineage.History{{Counter: end.GetAddress()}}
}

// GetStamp returns a stamp that covers the synced frames.
func (l *Log) GetStamp() lineage.Stamp { return l.manifest.Load().history.GetLast() }

// ContainsStamp reports whether the synced frames include those that stamp covers.
func (l *Log) ContainsStamp(stamp lineage.Stamp) bool {
	return l.manifest.Load().history.Contains(stamp)
}

// GetWitnessStamp returns the stamp that Sync stored last.
func (l *Log) GetWitnessStamp() lineage.Stamp { return l.manifest.Load().witnessStamp }

// CheckFramesFrom returns safefile.ErrMixedFiles unless the log reaches start, and has
// every frame after it.
func (l *Log) CheckFramesFrom(start Position) error {
	if end := l.GetEnd(); end.IsBefore(start) {
		return fmt.Errorf("%w: the log ends at %v, before %v", safefile.ErrMixedFiles, end, start)
	}
	if retired := l.manifest.Load().lastRetired; retired != 0 && retired >= start.Segment {
		return fmt.Errorf("%w: segment %d was retired, and does not precede %v", safefile.ErrMixedFiles, retired, start)
	}
	return nil
}
