package rundir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/lineage"
)

// Verdict is the result of comparing a Raft log with the local stamp.
type Verdict int

const (
	// Absent means that no confirmed process of the node has run since the last reboot.
	Absent Verdict = iota
	// Matching means that the log has every write that the last confirmed process has synced.
	Matching
	// Mismatched means that the log is an older copy, or that an unconfirmed process has opened it since.
	Mismatched
	// Revoked means that no process has been confirmed since RevokeStamp.
	Revoked
)

func (v Verdict) String() string {
	return [...]string{"absent", "matching", "mismatched", "revoked"}[v]
}

// stampSlots is the content of the stamp file. A log may match either slot, and none matches a zero slot.
type stampSlots [2]lineage.Stamp

const stampFileBytes = 32

// BeginEpoch sets the verdict for a log that ends with last. The log must store next only after the call.
func (d *Directory) BeginEpoch(last, next lineage.Stamp) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A log that merely contains the stamp may have continued on another machine, and been rolled back there.
	isMatch := func(slot lineage.Stamp) bool {
		return slot.Epoch != 0 && slot.Epoch == last.Epoch && slot.Counter <= last.Counter
	}
	var slots stampSlots
	switch err := binary.Read(io.NewSectionReader(d.stampFile, 0, stampFileBytes), binary.LittleEndian, &slots); {
	case errors.Is(err, io.EOF):
		d.verdict = Absent
	case err != nil && !errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("read the local stamp in %s: %w", d.path, err)
	case slots == stampSlots{}:
		d.verdict = Revoked
	case !slices.ContainsFunc(slots[:], isMatch):
		d.verdict, d.initial = Mismatched, slots[0]
	default:
		d.verdict, d.isTracking = Matching, true
		// A kill may leave the log with either epoch.
		return d.writeSlots(stampSlots{last, next})
	}
	return nil
}

// GetVerdict returns the result of BeginEpoch.
func (d *Directory) GetVerdict() Verdict {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.verdict
}

// GetInitialStamp returns the stamp for which the verdict is Mismatched, and otherwise zero.
// A log that does not contain it has been rolled back.
func (d *Directory) GetInitialStamp() lineage.Stamp {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.initial
}

// LacksStamp reports whether the last write has failed, so that the next start would count as a reboot.
func (d *Directory) LacksStamp() bool { return d.lacksStamp.Load() }

// RecordSync must follow each sync of the log, and precede every message that depends on it.
// It writes stamp only after the verdict Matching, or after StartTracking.
func (d *Directory) RecordSync(stamp lineage.Stamp) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.latest = stamp; !d.isTracking {
		return nil
	}
	return d.writeSlots(stampSlots{stamp})
}

// StartTracking writes the log's latest stamp, and all later ones. The caller must know that the log is current.
func (d *Directory) StartTracking() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isTracking || d.isRevoked {
		return nil
	}
	d.isTracking = true
	return d.writeSlots(stampSlots{d.latest})
}

// RevokeStamp gives the next start the verdict Revoked. This process writes no further stamp.
func (d *Directory) RevokeStamp() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isTracking, d.isRevoked = false, true
	return d.writeSlots(stampSlots{})
}

// writeSlots removes a stamp that it cannot update, because an absent stamp confirms nothing. It
// fails only if it can do neither. The next call tries again.
func (d *Directory) writeSlots(slots stampSlots) error {
	err := d.writeStampFile(slots)
	hadStamp := !d.lacksStamp.Swap(err != nil)
	if err == nil {
		return nil
	}
	_ = d.closeStampFile() // Its content no longer counts.
	if removeError := d.fs.RemoveAll(d.getPath(stampName)); removeError != nil {
		return fmt.Errorf("write the local stamp in %s: %w", d.path, errors.Join(err, removeError))
	}
	if hadStamp && d.onWriteError != nil {
		d.onWriteError(err)
	}
	return nil
}

// writeStampFile needs no sync, because the file counts only until a reboot. A kill does not tear a write within one page.
func (d *Directory) writeStampFile(slots stampSlots) (err error) {
	if d.stampFile == nil {
		file, err := d.fs.OpenReadWrite(d.getPath(stampName), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		d.stampFile = file
	}
	content := make([]byte, 0, stampFileBytes)
	for _, slot := range slots {
		content = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(content, slot.Epoch), slot.Counter)
	}
	_, err = d.stampFile.WriteAt(content, 0)
	return err
}
