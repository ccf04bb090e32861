package metadata

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// stateFormatVersion is the first byte of an encoded State. All versions are the same JSON document.
	// They keep a release from updating a state that has fields which it would drop.
	stateFormatVersion = 5
	// PreviousStateFormatVersion is written until the upgrade from version.Previous is finalized.
	PreviousStateFormatVersion = 4
	// MaxStateBytes bounds the JSON document.
	MaxStateBytes = 4 << 20
	// MaxEncodedStateBytes bounds its compressed form, which must fit in one Raft command.
	MaxEncodedStateBytes = 1 << 20
	// UpdateHistoryLength bounds State.UpdateIDs.
	UpdateHistoryLength = 64
)

// EncodedState is a State with the bytes that nodes store and exchange.
type EncodedState struct {
	*State
	Data []byte
}

// Supersedes reports whether s is newer than stored, which is from an outdated disk. A sole metadata voter can commit
// any number of versions on it, so s also counts if it has all recoveries of stored, and an update that stored lacks.
func (s *State) Supersedes(stored *State) bool {
	if s.Version > stored.Version {
		return true
	}
	hasAllRecoveries := s.RecoveredVersion == stored.RecoveredVersion &&
		!slices.ContainsFunc(stored.LostNodes, func(id transport.NodeID) bool { return !s.HasDeparted(id) })
	return len(stored.Metadata.Members) == 1 && hasAllRecoveries &&
		len(s.UpdateIDs) > 0 && !slices.Contains(stored.UpdateIDs, s.UpdateIDs[len(s.UpdateIDs)-1])
}

// GetStamp returns the zero stamp if s is nil. Its epoch is the cluster's ID, since a node stores only committed states.
func (s *EncodedState) GetStamp() lineage.Stamp {
	if s == nil {
		return lineage.Stamp{}
	}
	return lineage.Stamp{Epoch: s.ClusterID, Counter: s.Version}
}

// CanReplace reports whether s, as a command of the metadata group, replaces current.
func (s *State) CanReplace(current *State) bool {
	return s.Version == current.Version+1 || (s.Version == s.RecoveredVersion && s.Version > current.Version)
}

// validate checks the invariants that readers of a State rely on.
func (s *State) validate() error {
	if s.Version == 0 || s.ClusterID == 0 || s.Schema == nil || s.ReplicaCount < 1 || len(s.Shards) == 0 {
		return errors.New("cluster state lacks its version, cluster ID, schema, replica count or shards")
	}
	var first uint64
	for i, shard := range s.Shards {
		isLast := i == len(s.Shards)-1
		if shard.Range.First != first || shard.Range.Last < first || isLast != (shard.Range.Last == record.FullRange.Last) {
			return fmt.Errorf("shard %d has range %s, expected consecutive ranges that cover all keys", shard.ID, shard.Range)
		}
		first = shard.Range.Last + 1
	}
	return nil
}

func (s *State) getFormatVersion() byte {
	if s.GetClusterVersion() == version.Previous {
		return PreviousStateFormatVersion
	}
	return stateFormatVersion
}

// EncodeState fails if state is invalid or too large. It retains state.
func EncodeState(state *State) (*EncodedState, error) {
	if err := state.validate(); err != nil {
		return nil, err
	}
	document, err := json.Marshal(state)
	if err != nil {
		return nil, err
	}
	buffer := bytes.NewBuffer([]byte{state.getFormatVersion()})
	writer := gzip.NewWriter(buffer)
	_, err = writer.Write(document)
	if err = errors.Join(err, writer.Close()); err != nil {
		return nil, err
	}
	if len(document) > MaxStateBytes || buffer.Len() > MaxEncodedStateBytes {
		return nil, apierror.New(apierror.CapacityExceeded,
			"the cluster metadata would take %d bytes (%d compressed), above the limit of %d (%d compressed)",
			len(document), buffer.Len(), MaxStateBytes, MaxEncodedStateBytes)
	}
	return &EncodedState{State: state, Data: buffer.Bytes()}, nil
}

// DecodeState retains data.
func DecodeState(data []byte) (*EncodedState, error) {
	if len(data) == 0 || data[0] == 0 || data[0] > stateFormatVersion {
		return nil, fmt.Errorf("cluster state of %d bytes does not start with a format version from 1 to %d",
			len(data), stateFormatVersion)
	}
	reader, err := gzip.NewReader(bytes.NewReader(data[1:]))
	if err != nil {
		return nil, fmt.Errorf("decompress cluster state: %w", err)
	}
	document, err := io.ReadAll(io.LimitReader(reader, MaxStateBytes))
	if err != nil {
		return nil, fmt.Errorf("decompress cluster state: %w", err)
	}
	state := new(State)
	if err := json.Unmarshal(document, state); err != nil {
		return nil, fmt.Errorf("decode cluster state: %w", err)
	}
	if err := state.validate(); err != nil {
		return nil, err
	}
	return &EncodedState{State: state, Data: data}, nil
}
