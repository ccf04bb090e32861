package resultstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
)

const checksumName = "manifest-checksum"

var checksumFormat = safefile.Format{Name: "results-manifest", Version: 1}

// manifestPrefix identifies the first size bytes of one of Pebble's manifests.
type manifestPrefix struct {
	name           string
	size, checksum uint64
}

// manifestVerifier detects damage to Pebble's manifest. Pebble takes any invalid record
// for a torn tail, and silently deletes the tables of that record and all later ones.
type manifestVerifier struct {
	fs        vfs.FS
	directory string
	// currentName is nil until Pebble writes to a manifest, which is a new one after each Open.
	currentName atomic.Pointer[string]
	saved       manifestPrefix
}

func (v *manifestVerifier) getPath(name string) string { return v.fs.PathJoin(v.directory, name) }

func (v *manifestVerifier) handleCreation(info pebble.ManifestCreateInfo) {
	if info.Err == nil {
		v.currentName.Store(new(v.fs.PathBase(info.Path)))
	}
}

// saveChecksum records the current content of the manifest.
func (v *manifestVerifier) saveChecksum() error {
	name := v.currentName.Load()
	if name == nil {
		return nil
	}
	prefix, err := v.readPrefix(*name, math.MaxInt64)
	if err != nil || prefix == v.saved {
		return err
	}
	content := wire.AppendUvarints(wire.AppendBytes(nil, prefix.name), prefix.size, prefix.checksum)
	if err = safefile.WriteBytes(v.fs, v.getPath(checksumName), checksumFormat, content); err == nil {
		v.saved = prefix
	}
	return err
}

// verifyChecksum accepts a store without a checksum, and one whose manifest Pebble has
// since replaced: a manifest's first record holds all tables, and Pebble requires it.
func (v *manifestVerifier) verifyChecksum() error {
	if err := v.persistManifests(); err != nil {
		return err
	}
	var expected, actual manifestPrefix
	content, err := safefile.ReadBytes(v.fs, v.getPath(checksumName), checksumFormat)
	if err == nil {
		decoder := wire.NewDecoder(content)
		expected = manifestPrefix{string(decoder.ReadBytes()), decoder.ReadUvarint(), decoder.ReadUvarint()}
		err = decoder.Finish()
	}
	if err == nil {
		actual, err = v.readPrefix(expected.name, int64(expected.size))
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && actual != expected:
		return fmt.Errorf("%w: %s starts with %d bytes of checksum %016x, expected %d bytes of checksum %016x",
			safefile.ErrCorrupt, v.getPath(expected.name), actual.size, actual.checksum, expected.size, expected.checksum)
	}
	return err
}

// readPrefix also syncs what it has read, since a compaction may be appending a record.
func (v *manifestVerifier) readPrefix(name string, maxBytes int64) (manifestPrefix, error) {
	file, err := v.fs.Open(v.getPath(name))
	if err != nil {
		return manifestPrefix{}, err
	}
	digest := xxhash.New()
	size, err := io.Copy(digest, io.LimitReader(file, maxBytes))
	return manifestPrefix{name, uint64(size), digest.Sum64()}, errors.Join(err, file.Sync(), file.Close())
}

// persistManifests makes a record durable whose sync failed in an earlier process, before
// Pebble reads it from the page cache and deletes the tables that it replaces.
func (v *manifestVerifier) persistManifests() error {
	names, err := v.fs.List(v.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") {
			err = errors.Join(err, v.rewriteFile(v.getPath(name)))
		}
	}
	return err
}

func (v *manifestVerifier) rewriteFile(path string) error {
	file, err := v.fs.Open(path)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return safefile.Rewrite(v.fs, path, content, 0)
}
