package disk

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

// writeSectors creates a file with one sector for each character of content.
func writeSectors(t *testing.T, d *Disk, name, content string) vfs.File {
	file, err := d.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for _, character := range []byte(content) {
		_, err := file.Write(bytes.Repeat([]byte{character}, sectorBytes))
		require.NoError(t, err)
	}
	return file
}

// describeFiles inverts writeSectors for each file, with "0" for a hole.
func describeFiles(t *testing.T, d *Disk) (description string) {
	for _, name := range d.listTree("/")[1:] {
		file, err := d.Open(name)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		description += name + "="
		for sector := range slices.Chunk(content, sectorBytes) {
			description += string(max(sector[0], '0'))
		}
	}
	return description
}

func TestPowerLossHasExactlyTheAllowedOutcomes(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, test := range map[string]struct {
		prepare  func(*Disk)
		expected []string
	}{
		"unsynced data": {func(d *Disk) {
			writeSectors(t, d, "/f", "ab")
			d.syncDirectory(d.root)
		}, []string{"/f=", "/f=a", "/f=ab", "/f=a0", "/f=0b", "/f=00"}},
		"unsynced entries": {func(d *Disk) {
			require.NoError(t, writeSectors(t, d, "/f", "a").Sync())
			require.NoError(t, writeSectors(t, d, "/g", "b").Sync())
		}, []string{"", "/f=a", "/g=b", "/f=a/g=b"}},
		"unsynced rename": {func(d *Disk) {
			require.NoError(t, writeSectors(t, d, "/f", "a").Sync())
			d.syncDirectory(d.root)
			require.NoError(t, writeSectors(t, d, "/g", "b").Sync())
			require.NoError(t, d.Rename("/g", "/f"))
		}, []string{"/f=a", "/f=a/g=b", "/f=b"}},
		"repeated failed sync": {func(d *Disk) {
			file, succeed := writeSectors(t, d, "/f", "a"), d.Intercept
			d.syncDirectory(d.root)
			d.Intercept = func(Operation, string) error { return syscall.EIO }
			require.ErrorIs(t, file.Sync(), syscall.EIO)
			d.Intercept = succeed
			require.NoError(t, file.Sync())
			require.Equal(t, "/f=a", describeFiles(t, d))
		}, []string{"/f=a", "/f=0"}},
	} {
		var outcomes []string
		// The rarest outcome has a probability of 1/30.
		for range 3000 {
			d := New()
			test.prepare(d)
			d.LosePower()
			outcomes = append(outcomes, describeFiles(t, d))
		}
		slices.Sort(outcomes)
		require.ElementsMatch(t, test.expected, slices.Compact(outcomes), name)
	}
}

func TestFullDiskWritesAPrefixUntilAFileIsRemoved(t *testing.T) {
	d := New()
	d.FreeBytes = sectorBytes + 2
	writeSectors(t, d, "/f", "a")
	file := writeSectors(t, d, "/g", "")
	byteCount, err := fmt.Fprint(file, "abc")
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, 2, byteCount)
	require.NoError(t, d.Remove("/f"))
	_, err = fmt.Fprint(file, "c")
	require.NoError(t, err)
}

func TestSnapshotIsDurable(t *testing.T) {
	d := New()
	writeSectors(t, d, "/f", "a")
	copied := d.TakeSnapshot()
	copied.LosePower()
	require.Equal(t, "/f=a", describeFiles(t, copied))
}
