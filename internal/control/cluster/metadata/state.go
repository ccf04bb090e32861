// Package metadata defines the replicated state of a cluster: its members, schema,
// placement and jobs. It has the encoding and the changes of that state, and performs no I/O.
package metadata

import (
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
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
	// FormerEmbeddings starts with the newest, and is never modified. An update by release 0.6.0 drops it.
	FormerEmbeddings []FormerEmbeddings `json:"former_embeddings,omitempty"`
	// GuardedTextIndex is the last replacement of the text index that a node has suspended, or that no estimate
	// has checked. It is complete only once every node has it. An update by release 0.6.0 drops the field.
	GuardedTextIndex record.ComponentID `json:"guarded_text_index,omitempty"`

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
	// FormerKeyFractions bounds the fraction of all keys of which a member may still
	// have replicas that Shards no longer lists. It omits 0, and is never modified. See also departedMembers.
	FormerKeyFractions map[transport.NodeID]float64 `json:"former_key_fractions,omitempty"`

	Purges      []Purge `json:"purges,omitempty"`
	NextPurgeID uint64  `json:"next_purge_id"`

	Restore Restore `json:"restore,omitzero"`
	Expiry  Expiry  `json:"expiry,omitzero"`

	SkippedVersions SkippedVersions `json:"skipped_versions,omitzero"`

	// RequestIDs identifies the newest purges and the newest other administrative requests, each oldest first.
	RequestIDs []uint64 `json:"request_ids,omitempty"`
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

// Purge is a job that deletes every record that matches Filter, or with IsUpdate patches it.
type Purge struct {
	ID           uint64     `json:"id"`
	Filter       []byte     `json:"filter,omitempty"`
	State        PurgeState `json:"state"`
	DeletedCount uint64     `json:"deleted_count"`
	// FilterJSON and CreatedAt, in Unix seconds, only describe the job. A job of release 0.5.0 lacks them.
	FilterJSON string `json:"filter_json,omitempty"`
	CreatedAt  int64  `json:"created_at,omitempty"`
	// In an update, DeletedCount counts the patched records, and FailedCount those that the patch would make too large.
	IsUpdate bool `json:"is_update,omitempty"`
	// Patch is an encoded record.Operation, which is never modified. Only an active update has it.
	Patch       []byte `json:"patch,omitempty"`
	FailedCount uint64 `json:"failed_count,omitempty"`
	// RequestID is that of the request which created the job, or 0. An update by release 0.6.0 drops it.
	RequestID uint64 `json:"request_id,omitempty"`
}

// GetKind returns "purge" or "update".
func (p *Purge) GetKind() string {
	if p.IsUpdate {
		return "update"
	}
	return "purge"
}

// FindNode returns the node with the given id, or nil.
func (s *State) FindNode(id transport.NodeID) *Node {
	return FindElement(s.Nodes, func(node *Node) bool { return node.ID == id })
}

// FindNodeByName returns the node called name, or nil.
func (s *State) FindNodeByName(name string) *Node {
	return FindElement(s.Nodes, func(node *Node) bool { return node.Name == name })
}

// FindShard returns the data shard with the given id, or nil.
func (s *State) FindShard(id uint64) *Shard {
	return FindElement(s.Shards, func(shard *Shard) bool { return shard.ID == id })
}

// FindPurge returns the purge with the given id, or nil.
func (s *State) FindPurge(id uint64) *Purge {
	return FindElement(s.Purges, func(purge *Purge) bool { return purge.ID == id })
}

// GetAssignment returns a node's memory limit, the part of the key space that its replicas cover, and their number.
// All are 0 for an unknown node.
func (s *State) GetAssignment(id transport.NodeID) (memoryLimit int64, keyFraction float64, replicaCount int) {
	node := s.FindNode(id)
	if node == nil {
		return 0, 0, 0
	}
	for i := range s.Shards {
		if s.Shards[i].HasReplica(id) {
			keyFraction += s.Shards[i].Range.Fraction()
			replicaCount++
		}
	}
	return node.MemoryLimit, keyFraction, replicaCount
}

// FindElement returns the first of elements that matches, or nil.
func FindElement[T any](elements []T, matches func(*T) bool) *T {
	for i := range elements {
		if matches(&elements[i]) {
			return &elements[i]
		}
	}
	return nil
}

// ListGroups returns the metadata group and every data shard.
func (s *State) ListGroups() []*Shard {
	groups := append(make([]*Shard, 0, 1+len(s.Shards)), &s.Metadata)
	for i := range s.Shards {
		groups = append(groups, &s.Shards[i])
	}
	return groups
}

// HasReplica reports whether node was last observed as a voter or a learner.
func (s *Shard) HasReplica(node transport.NodeID) bool {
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
	for _, shard := range clone.ListGroups() {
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

// HasPendingChanges reports whether a group is splitting, or has other voters than its target.
func (s *State) HasPendingChanges() bool {
	return slices.ContainsFunc(s.ListGroups(), func(shard *Shard) bool {
		return shard.SplitID != 0 || shard.ParentID != 0 ||
			!slices.Equal(shard.Members, slices.Sorted(slices.Values(shard.Target)))
	})
}

// AllocateShardID returns an ID that no shard has had.
func (s *State) AllocateShardID() uint64 {
	s.NextShardID++
	return s.NextShardID - 1
}

// MetadataGroup is the Raft group of the metadata. Data shards have IDs from 1,
// and a shard's ID is its group's ID.
const MetadataGroup = membership.MetadataGroup

// NewUninitializedError returns the error of a node that has no State.
func NewUninitializedError() error {
	return apierror.New(apierror.Unavailable, "the node is not in an initialized cluster; run lagbound init, or check --join")
}
