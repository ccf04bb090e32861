package textstats

import (
	"errors"
	"io/fs"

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
	} else if !errors.Is(err, fs.ErrNotExist) {
		m.config.Logger.Warn("ignoring the stored term statistics", "path", m.config.Path, "error", err)
	}
}

// storeStatistics is replaceStatistics, and also replaces or removes the file.
func (m *Manager) storeStatistics(next *termstats.Statistics) {
	previous := m.current.Load()
	m.replaceStatistics(next)
	if m.config.FS == nil || previous == next || previous != nil && next != nil && previous.GetDigest() == next.GetDigest() {
		return
	}
	var err error
	if next == nil {
		err = m.config.FS.Remove(m.config.Path)
	} else {
		err = safefile.WriteBytes(m.config.FS, m.config.Path, fileFormat, next.GetEncoding())
	}
	if err != nil {
		m.config.Logger.Warn("the term statistics were not saved", "path", m.config.Path, "error", err)
	}
}
