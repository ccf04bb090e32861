package resultstore

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

// minOpenBytes is more than Pebble writes during Open.
const minOpenBytes = 4 * maxManifestBytes

// removeUnfinishedFiles deletes the output of a compaction that has filled the disk before a crash. Pebble would delete it
// only at the end of Open, after writes that wait for its space. persistManifests must have succeeded.
func (p *pebbleFS) removeUnfinishedFiles() error {
	if p.config.GetAvailableBytes == nil || p.config.GetAvailableBytes() >= minOpenBytes {
		return nil
	}
	highestNumber, err := p.findHighestListedNumber()
	if err != nil {
		return nil //nolint:nilerr // The store is new, or Open reports the damage.
	}
	// The file that names the current manifest may not be durable yet.
	if err := safefile.SyncDirectory(p.FS, p.config.Directory); err != nil {
		return err
	}
	names, err := p.List(p.config.Directory)
	for _, name := range names {
		number, parseError := strconv.ParseUint(strings.TrimSuffix(strings.TrimSuffix(name, tableSuffix), blobSuffix), 10, 64)
		if parseError == nil && number > highestNumber {
			err = errors.Join(err, p.Remove(p.PathJoin(p.config.Directory, name)))
		}
	}
	return err
}

// findHighestListedNumber returns the highest number of a table or blob file in the manifest. It writes nothing.
func (p *pebbleFS) findHighestListedNumber() (highest uint64, err error) {
	db, err := pebble.Open(p.config.Directory, &pebble.Options{
		FS: p, ReadOnly: true, DisableWAL: true, CacheSize: p.config.CacheBytes, Logger: pebbleLogger{p.config},
	})
	if err != nil {
		return 0, err
	}
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		highest = max(highest, uint64(table.BackingSSTNum))
		for _, id := range table.GetBlobReferenceFiles() {
			highest = max(highest, uint64(id))
		}
	}
	return highest, errors.Join(err, db.Close())
}
