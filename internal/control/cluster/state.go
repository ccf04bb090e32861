package cluster

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// stateFormatVersion is the first byte of an encoded State. All versions are the same JSON document.
	// They keep a release from updating a state that has fields which it would drop.
	stateFormatVersion = 4
	// previousStateFormatVersion is written until the upgrade from version.Previous is finalized.
	previousStateFormatVersion = 3
	// maxStateBytes bounds the JSON document, and maxEncodedStateBytes its
	// compressed form, which must fit in one Raft command.
	maxStateBytes        = 4 << 20
	maxEncodedStateBytes = 1 << 20
	// updateHistoryLength bounds State.UpdateIDs.
	updateHistoryLength = 64
)

// State is the replicated metadata: one JSON document, replaced by
// compare-and-swap on Version. It is immutable once shared.
type State struct {
	Version uint64 `json:"version"`
	// UpdateIDs identifies the updates that produced the newest versions, oldest
	// first, so that an update whose response was lost can learn its outcome.
	UpdateIDs    []uint64       `json:"update_ids,omitempty"`
	ClusterID    uint64         `json:"cluster_id"`
	Schema       *record.Schema `json:"schema"`
	LagBound     time.Duration  `json:"lag_bound"`
	ReplicaCount int            `json:"replica_count"`
	// ClusterVersion only rises. It is 0 in a cluster from before release 0.6.0, so use GetClusterVersion.
	ClusterVersion version.Version `json:"cluster_version,omitempty"`

	Nodes            []Node `json:"nodes"`
	InitialNodeCount int    `json:"initial_node_count"`
	// RetiredNodes were replaced by a new node ID under the same name.
	RetiredNodes        []transport.NodeID `json:"retired_nodes,omitempty"`
	DecommissionedNodes []transport.NodeID `json:"decommissioned_nodes,omitempty"`
	// DecommissionedNames lets a repeated Decommission succeed.
	DecommissionedNames []string `json:"decommissioned_names,omitempty"`
	// LostNodes were retired by a recovery. Their disks may hold the only copy of acknowledged writes.
	LostNodes []transport.NodeID `json:"lost_nodes,omitempty"`
	// RecoveredVersion is the Version that the last recovery of the metadata group produced.
	RecoveredVersion uint64 `json:"recovered_version,omitempty"`
	// Incarnations ends with the current one, and is empty in the one that init has created.
	Incarnations []identity.Incarnation `json:"incarnations,omitempty"`

	// Metadata is the placement of the metadata group. It has no Range.
	Metadata Shard `json:"metadata"`
	// Shards is ordered by Range.First and covers all keys.
	Shards      []Shard `json:"shards"`
	NextShardID uint64  `json:"next_shard_id"`

	Purges      []Purge `json:"purges,omitempty"`
	NextPurgeID uint64  `json:"next_purge_id"`

	Restore Restore `json:"restore,omitzero"`
	Expiry  Expiry  `json:"expiry,omitzero"`

	SkippedVersions SkippedVersions `json:"skipped_versions,omitzero"`

	// RequestIDs identifies the newest purges and the newest other administrative requests, each oldest first.
	RequestIDs []uint64 `json:"request_ids,omitempty"`
}

// Node is one member of the cluster.
type Node struct {
	ID              transport.NodeID `json:"id"`
	Name            string           `json:"name"`
	Zone            string           `json:"zone,omitempty"`
	PeerAddress     string           `json:"peer_address"`
	GRPCAddress     string           `json:"grpc_address"`
	HTTPAddress     string           `json:"http_address"`
	MemoryLimit     int64            `json:"memory_limit"`
	Decommissioning bool             `json:"decommissioning,omitempty"`
	// BuildVersion is the version.Current of the binary that the node last ran.
	BuildVersion version.Version `json:"entry_version,omitempty"`
	// Copyset labels the nodes that hold the same shards. 0 means none.
	Copyset int `json:"copyset,omitempty"`
}

// Shard is the target placement of a Raft group, and its last observed state.
type Shard struct {
	ID              uint64             `json:"id"`
	Range           record.Range       `json:"range"`
	Target          []transport.NodeID `json:"target"`
	PreferredLeader transport.NodeID   `json:"preferred_leader,omitempty"`
	// Copyset is the copyset that Target converges to.
	Copyset int `json:"copyset,omitempty"`

	// Members (the voters), Learners and NextReplicaID are the group's
	// configuration at ObservedIndex. NextReplicaID is 0 until one is observed.
	Members       []transport.NodeID `json:"members"`
	Learners      []transport.NodeID `json:"learners,omitempty"`
	NextReplicaID uint64             `json:"next_replica_id,omitempty"`
	ObservedIndex uint64             `json:"observed_index,omitempty"`

	// InitialNodes create their replica empty instead of from a snapshot. It is
	// cleared once they all have, or the range or the configuration changes.
	InitialNodes []transport.NodeID `json:"initial_nodes,omitempty"`
	// SplitID is the shard ID reserved for the upper half of a pending split.
	SplitID uint64 `json:"split_id,omitempty"`
	// ParentID is the shard that this one was split from. It is cleared once a
	// majority of the voters have this shard's replica.
	ParentID uint64 `json:"parent_id,omitempty"`
}

// HasIncompleteSplit reports whether a child of shard id may still lack a majority.
// appliedRange is the range of the caller's replica, which reveals a split that s has not recorded.
func (s *State) HasIncompleteSplit(id uint64, appliedRange record.Range) bool {
	return slices.ContainsFunc(s.Shards, func(shard Shard) bool {
		return shard.ParentID == id || (shard.ID == id && shard.Range != appliedRange)
	})
}

// PurgeState is the phase of a purge job.
type PurgeState string

// The phases of a purge job.
const (
	PurgeRunning   PurgeState = "running"
	PurgeCanceling PurgeState = "canceling"
	PurgeDone      PurgeState = "done"
	PurgeCanceled  PurgeState = "canceled"
)

// Purge is a job that deletes every record that matches Filter.
type Purge struct {
	ID           uint64     `json:"id"`
	Filter       []byte     `json:"filter,omitempty"`
	State        PurgeState `json:"state"`
	DeletedCount uint64     `json:"deleted_count"`
	// FilterJSON and CreatedAt, in Unix seconds, only describe the job. An update by release 0.5.0 drops them.
	FilterJSON string `json:"filter_json,omitempty"`
	CreatedAt  int64  `json:"created_at,omitempty"`
}

// FindNode returns the node with the given id, or nil.
func (s *State) FindNode(id transport.NodeID) *Node {
	return findElement(s.Nodes, func(node *Node) bool { return node.ID == id })
}

// FindNodeByName returns the node called name, or nil.
func (s *State) FindNodeByName(name string) *Node {
	return findElement(s.Nodes, func(node *Node) bool { return node.Name == name })
}

// FindShard returns the data shard with the given id, or nil.
func (s *State) FindShard(id uint64) *Shard {
	return findElement(s.Shards, func(shard *Shard) bool { return shard.ID == id })
}

// FindPurge returns the purge with the given id, or nil.
func (s *State) FindPurge(id uint64) *Purge {
	return findElement(s.Purges, func(purge *Purge) bool { return purge.ID == id })
}

// GetAssignment returns a node's memory limit, the part of the key space that its replicas cover, and their number.
// All are 0 for an unknown node.
func (s *State) GetAssignment(id transport.NodeID) (memoryLimit int64, keyFraction float64, replicaCount int) {
	node := s.FindNode(id)
	if node == nil {
		return 0, 0, 0
	}
	for i := range s.Shards {
		if s.Shards[i].hasReplica(id) {
			keyFraction += s.Shards[i].Range.Fraction()
			replicaCount++
		}
	}
	return node.MemoryLimit, keyFraction, replicaCount
}

func findElement[T any](elements []T, matches func(*T) bool) *T {
	for i := range elements {
		if matches(&elements[i]) {
			return &elements[i]
		}
	}
	return nil
}

// listGroups returns the metadata group and every data shard.
func (s *State) listGroups() []*Shard {
	groups := append(make([]*Shard, 0, 1+len(s.Shards)), &s.Metadata)
	for i := range s.Shards {
		groups = append(groups, &s.Shards[i])
	}
	return groups
}

// hasReplica reports whether node was last observed as a voter or a learner.
func (s *Shard) hasReplica(node transport.NodeID) bool {
	return slices.Contains(s.Members, node) || slices.Contains(s.Learners, node)
}

// Clone returns a deep copy of s.
func (s *State) Clone() *State {
	clone := *s
	if s.Schema != nil {
		schema := *s.Schema
		schema.Fields = slices.Clone(schema.Fields)
		clone.Schema = &schema
	}
	clone.UpdateIDs = slices.Clone(s.UpdateIDs)
	clone.RequestIDs = slices.Clone(s.RequestIDs)
	clone.Nodes = slices.Clone(s.Nodes)
	clone.RetiredNodes = slices.Clone(s.RetiredNodes)
	clone.DecommissionedNodes = slices.Clone(s.DecommissionedNodes)
	clone.DecommissionedNames = slices.Clone(s.DecommissionedNames)
	clone.Incarnations = slices.Clone(s.Incarnations)
	clone.LostNodes = slices.Clone(s.LostNodes)
	clone.Shards = slices.Clone(s.Shards)
	for _, shard := range clone.listGroups() {
		shard.Target = slices.Clone(shard.Target)
		shard.Members = slices.Clone(shard.Members)
		shard.Learners = slices.Clone(shard.Learners)
		shard.InitialNodes = slices.Clone(shard.InitialNodes)
	}
	clone.Purges = slices.Clone(s.Purges)
	for i := range clone.Purges {
		clone.Purges[i].Filter = slices.Clone(clone.Purges[i].Filter)
	}
	return &clone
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

// encodedState is a State with the bytes that nodes store and exchange.
type encodedState struct {
	*State
	data []byte
}

func (s *State) getFormatVersion() byte {
	if s.GetClusterVersion() == version.Previous {
		return previousStateFormatVersion
	}
	return stateFormatVersion
}

func encodeState(state *State) (*encodedState, error) {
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
	if len(document) > maxStateBytes || buffer.Len() > maxEncodedStateBytes {
		return nil, apierror.New(apierror.CapacityExceeded,
			"the cluster metadata would take %d bytes (%d compressed), above the limit of %d (%d compressed)",
			len(document), buffer.Len(), maxStateBytes, maxEncodedStateBytes)
	}
	return &encodedState{State: state, data: buffer.Bytes()}, nil
}

// decodeState retains data.
func decodeState(data []byte) (*encodedState, error) {
	if len(data) == 0 || data[0] == 0 || data[0] > stateFormatVersion {
		return nil, fmt.Errorf("cluster state of %d bytes does not start with a format version from 1 to %d",
			len(data), stateFormatVersion)
	}
	reader, err := gzip.NewReader(bytes.NewReader(data[1:]))
	if err != nil {
		return nil, fmt.Errorf("decompress cluster state: %w", err)
	}
	document, err := io.ReadAll(io.LimitReader(reader, maxStateBytes))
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
	return &encodedState{State: state, data: data}, nil
}
