package cells

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWordScoresReadNothingAfterTheLastRecord(t *testing.T) {
	pageBytes, recordBytes := os.Getpagesize(), getRecordBytes(64)
	pages, err := unix.Mmap(-1, 0, 2*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(pages)) })
	require.NoError(t, unix.Mprotect(pages[pageBytes:], unix.PROT_NONE))
	scores := make([]float32, 2)
	estimateScores(make([]byte, 64), pages[pageBytes-2*recordBytes:pageBytes], []uint32{1, 0}, scores, estimator{base: 3})
	require.Equal(t, []float32{3, 3}, scores)
}
