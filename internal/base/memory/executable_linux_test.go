package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyUnmodifiedReadOnlyFileMappingsAreReleased(t *testing.T) {
	const smaps = `1000-2000 r-xp 00000000 fe:00 12 /usr/bin/lag bound
Rss: 4 kB
Anonymous: 0 kB
2000-3000 r--p 00001000 fe:00 12 /usr/bin/lag bound
Anonymous: 4 kB
3000-4000 rw-p 00002000 fe:00 12 /usr/bin/lag bound
Anonymous: 0 kB
4000-5000 r--p 00000000 00:00 0
Anonymous: 0 kB
5000-6000 r-xp 00000000 00:00 0 [vdso]
Anonymous: 0 kB
6000-8000 r--p 00000000 fe:00 13 /lib/libc.so.6
Anonymous: 0 kB
`
	require.Equal(t, [][2]uintptr{{0x1000, 0x2000}, {0x6000, 0x8000}}, listCleanMappings(smaps))
}
