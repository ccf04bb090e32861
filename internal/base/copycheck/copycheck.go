// Package copycheck recognizes a directory whose files were copied from elsewhere,
// or overwritten with earlier versions, since its owner last used it.
//
// Each call of Mark or Seal creates an anchor file with a new name,
// and stores its identity in a marker file. A copy of the marker then describes an
// anchor that no tool can recreate. A snapshot of the volume keeps that identity, so the
// anchor's content identifies the volume. journal/restored-disks.md has the alternatives.
package copycheck

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

const (
	markerName   = "origin"
	anchorPrefix = markerName + "-anchor-"
	// maxRenameSkew bounds the difference between the times that one rename gives
	// to the file and to its directory. It is two ticks of the slowest kernel clock.
	maxRenameSkew = 20 * time.Millisecond
)

var (
	markerFormat = safefile.Format{Name: "origin", Version: 1}
	anchorFormat = safefile.Format{Name: "origin-anchor", Version: 2, OldestVersion: 1}
)

// Directory is a directory without subdirectories, which only its owner writes.
type Directory struct {
	FS   vfs.FS
	Path string
}

type marker struct {
	Anchor string `json:"anchor"`
	// IsSealed means that the owner had stopped writing.
	IsSealed bool `json:"sealed"`
	// Files holds, by name, those fields of each identity that must not change.
	Files map[string]FileIdentity `json:"files"`
	// Seen holds the identities that the owner's files had, if the directory is not sealed.
	Seen map[string]FileIdentity `json:"seen,omitempty"`
}

// IsMarkerFile reports whether this package owns the file called name.
func IsMarkerFile(name string) bool { return strings.HasPrefix(name, markerName) }

// IsCopy reports whether the files may be other than those that the owner last
// wrote. Call it before Mark and before any write, since both erase the evidence.
func (d Directory) IsCopy() (bool, error) {
	content, err := safefile.ReadBytes(d.FS, d.getPath(markerName), markerFormat)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return d.hasBackdatedFile(0, nil, false)
	case errors.Is(err, safefile.ErrCorrupt):
		return true, nil
	case err != nil:
		return false, err
	}
	var stored marker
	if err := json.Unmarshal(content, &stored); err != nil {
		return false, fmt.Errorf("decode %s: %w", d.getPath(markerName), err)
	}
	actual, err := d.collectIdentities(stored)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return true, nil
	case err != nil:
		return false, err
	}
	// A recursive chown or chmod changes nothing but the change time, also of the anchor.
	anchor := actual[stored.Anchor]
	anchor.ChangeTime = stored.Files[stored.Anchor].ChangeTime
	hasNewAttributes := !stored.IsSealed && anchor != actual[stored.Anchor] && d.hasSentinel(stored.Anchor)
	if hasNewAttributes {
		actual[stored.Anchor] = anchor
	}
	if !maps.Equal(stored.Files, actual) {
		return true, nil
	}
	if isOtherVolume, err := d.isOnAnotherVolume(stored.Anchor); isOtherVolume || err != nil || stored.IsSealed {
		return isOtherVolume, err
	}
	return d.hasBackdatedFile(anchor.ModificationTime, stored.Seen, hasNewAttributes)
}

func (d Directory) hasSentinel(name string) bool {
	exists, _ := findSentinel(d.FS, d.getPath(name))
	return exists
}

// Mark makes all earlier copies recognizable. The owner may write after it, and calls AddSentinel for each new file.
func (d Directory) Mark() error { return d.writeMarker(false) }

// Seal is Mark for an owner that has stopped writing. A later chown or chmod does
// not make a sealed directory count as a copy.
func (d Directory) Seal() error { return d.writeMarker(true) }

func (d Directory) writeMarker(isSealed bool) error {
	next := marker{Anchor: fmt.Sprintf("%s%016x", anchorPrefix, rand.Uint64()), IsSealed: isSealed}
	if err := d.writeAnchor(next.Anchor); err != nil {
		return err
	}
	AddSentinel(d.FS, d.getPath(next.Anchor))
	identities, err := d.collectIdentities(next)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(identities)) {
		if err := d.syncTimes(name); err != nil {
			return err
		}
	}
	next.Files = identities
	if !isSealed {
		next.Seen, err = d.listOwnerFiles()
		if err != nil {
			return err
		}
	}
	content, err := json.Marshal(next)
	if err != nil {
		return err
	}
	if err := safefile.WriteBytes(d.FS, d.getPath(markerName), markerFormat, content); err != nil {
		return err
	}
	// A sentinel counts as a write, so it must follow the marker that allows writes.
	for name := range next.Seen {
		AddSentinel(d.FS, d.getPath(name))
	}
	names, err := d.FS.List(d.Path)
	for _, name := range names {
		if strings.HasPrefix(name, anchorPrefix) && name != next.Anchor {
			err = errors.Join(err, d.FS.Remove(d.getPath(name)))
		}
	}
	return err
}

// syncTimes makes a file's times durable, which fdatasync does not.
func (d Directory) syncTimes(name string) error {
	file, err := d.FS.Open(d.getPath(name))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// collectIdentities returns the present value of m.Files.
func (d Directory) collectIdentities(m marker) (map[string]FileIdentity, error) {
	anchor, err := getFileIdentity(d.FS, d.getPath(m.Anchor))
	if err != nil {
		return nil, err
	}
	if !m.IsSealed {
		// Only the change time shows that a copy from the same run has overwritten the anchor.
		return map[string]FileIdentity{m.Anchor: anchor}, nil
	}
	identities, err := d.listOwnerFiles()
	if err != nil {
		return nil, err
	}
	identities[m.Anchor] = anchor
	for name, identity := range identities {
		// Without a birth time, the change time tells two files with one inode number apart.
		if identity.BirthTime != 0 {
			identity.ChangeTime = 0
			identities[name] = identity
		}
	}
	return identities, nil
}

// hasBackdatedFile reports whether a file was born or changed after markTime and all modification
// times. The owner's writes and renames advance that of a file or of the directory. A tool such as
// rsync, which skips an unchanged anchor, restores the earlier times.
//
// A wall clock that steps back has the same effect. So a file is exempt if a write was its last
// change, or if the times that no tool can set are out of order. A time is exempt if the owner has seen it.
// With hasNewAttributes, so is the change time of a file that has its sentinel.
func (d Directory) hasBackdatedFile(markTime int64, seen map[string]FileIdentity, hasNewAttributes bool) (bool, error) {
	directory, err := getFileIdentity(d.FS, d.Path)
	if err != nil {
		return false, err
	}
	identities, err := d.listOwnerFiles()
	latest := FileIdentity{ModificationTime: markTime}
	isSeen := map[int64]bool{}
	for _, identity := range seen {
		isSeen[identity.BirthTime], isSeen[identity.ChangeTime] = true, true
	}
	for name, identity := range identities {
		latest.ModificationTime = max(latest.ModificationTime, identity.ModificationTime)
		hasClockStepped := max(identity.BirthTime, markTime)-directory.ChangeTime > int64(maxRenameSkew) ||
			identity.BirthTime > identity.ChangeTime
		if identity.ChangeTime == identity.ModificationTime || hasClockStepped {
			continue
		}
		if !isSeen[identity.BirthTime] {
			latest.BirthTime = max(latest.BirthTime, identity.BirthTime)
		}
		if !isSeen[identity.ChangeTime] && (!hasNewAttributes || !d.hasSentinel(name)) {
			latest.ChangeTime = max(latest.ChangeTime, identity.ChangeTime)
		}
	}
	birthSkew := latest.BirthTime - latest.ModificationTime
	changeSkew := latest.ChangeTime - max(latest.ModificationTime, directory.ModificationTime)
	return time.Duration(max(birthSkew, changeSkew)) > maxRenameSkew, err
}

func (d Directory) listOwnerFiles() (map[string]FileIdentity, error) {
	names, err := d.FS.List(d.Path)
	if err != nil {
		return nil, err
	}
	identities := map[string]FileIdentity{}
	for _, name := range slices.DeleteFunc(names, IsMarkerFile) {
		identity, err := getFileIdentity(d.FS, d.getPath(name))
		// The owner may rename or remove a file during Mark.
		if err == nil {
			identities[name] = identity
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return identities, nil
}

func (d Directory) getPath(name string) string { return d.FS.PathJoin(d.Path, name) }
