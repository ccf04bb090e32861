// Package version decides which formats and features a cluster may use.
//
// A cluster has one version, which only rises. This build runs at Previous or at Current. Until an
// upgrade is finalized, it writes and sends only what the previous release reads, so that any node
// can return to that release.
//
// Only the producer of a format consults the version: a proposer, a coordinator, or the writer of a
// file. Readers accept the new format at all times, because nodes learn of a finalization at
// different moments. Apply uses only the version of its log entry.
package version

import (
	"fmt"
	"sync/atomic"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// Version is a cluster version. It is also the version of the shard log entries that such a cluster writes.
type Version uint8

const (
	// Previous is the version of release 0.6.0.
	Previous Version = 5
	// Current is the version of this build.
	Current Version = 6
)

// Release 0.3.0 reports no version.
var releases = map[Version]string{0: "0.3.0", 3: "0.4.0", 4: "0.5.0", 5: "0.6.0", 6: "0.7.0"}

// GetRelease returns the name of the release that has version v, such as "0.5.0".
func (v Version) GetRelease() string {
	if release, isKnown := releases[v]; isKnown {
		return release
	}
	return fmt.Sprintf("unknown (cluster version %d)", v)
}

// IsActive reports whether a cluster of version v may use feature.
func (v Version) IsActive(feature Feature) bool { return v >= feature.firstVersion }

// CheckActive returns an error for the client unless a cluster of version v may use feature.
func (v Version) CheckActive(feature Feature) error {
	if v.IsActive(feature) {
		return nil
	}
	return apierror.New(apierror.InvalidArgument,
		"the cluster cannot use %s until its upgrade to release %s is finalized; see lagbound status",
		feature.name, feature.firstVersion.GetRelease(),
	).WithReason(lagboundv1.ErrorReason_ERROR_REASON_UPGRADE_NOT_FINALIZED)
}

// Gate holds the cluster version that one node knows of. It is safe for concurrent use.
// The zero value is at Previous. A nil Gate is at Current, which suits a component outside a cluster.
type Gate struct {
	isFinalized atomic.Bool
}

// GetVersion returns Previous or Current.
func (g *Gate) GetVersion() Version {
	if g == nil || g.isFinalized.Load() {
		return Current
	}
	return Previous
}

// IsActive reports whether the node may write or send the formats of feature. Once true, it stays true.
func (g *Gate) IsActive(feature Feature) bool { return g.GetVersion().IsActive(feature) }

// Raise advances the gate to clusterVersion. It ignores a lower one.
func (g *Gate) Raise(clusterVersion Version) {
	if clusterVersion >= Current {
		g.isFinalized.Store(true)
	}
}
