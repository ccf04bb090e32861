package textstats

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
)

var fileFormat = safefile.Format{Name: "term-statistics", Version: 1}

// loadFile only logs a failure, because the next update replaces the statistics.
func (m *Manager) loadFile() {
	if m.config.FS == nil {
		return
	}
	encoding, err := safefile.ReadBytes(m.config.FS, m.config.Path, fileFormat)
	var stored *termstats.Statistics
	if err == nil {
		stored, err = termstats.Decode(encoding)
	}
	if err == nil {
		err = m.config.Budget.TryReserve(int64(len(encoding)))
	}
	if err == nil {
		m.replaceStatistics(stored)
		m.savedDigest = stored.GetDigest()
	} else if !errors.Is(err, fs.ErrNotExist) {
		m.config.Logger.Warn("ignoring the stored term statistics", "path", m.config.Path, "error", err)
	}
}

// storeStatistics is replaceStatistics, and has the file replaced or removed without waiting for the disk.
func (m *Manager) storeStatistics(next *termstats.Statistics) {
	m.replaceStatistics(next)
	concurrent.Signal(m.saveRequests)
}

func (m *Manager) runSaves(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.saveRequests:
			m.saveFile()
		}
	}
}

// saveFile does not repeat a failed attempt until the statistics change.
func (m *Manager) saveFile() {
	current, digest := m.current.Load(), [sha256.Size]byte{}
	if current != nil {
		digest = current.GetDigest()
	}
	if m.config.FS == nil || digest == m.savedDigest {
		return
	}
	var err error
	if m.savedDigest = digest; current == nil {
		err = m.config.FS.Remove(m.config.Path)
	} else {
		err = safefile.WriteBytes(m.config.FS, m.config.Path, fileFormat, current.GetEncoding())
	}
	if err != nil {
		m.config.Logger.Warn("the term statistics were not saved", "path", m.config.Path, "error", err)
	}
}
