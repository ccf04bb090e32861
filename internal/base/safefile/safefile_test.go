package safefile

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var testFormat = Format{Name: "test", Version: 1}

func encodeBytes(t testing.TB, content []byte) []byte {
	var stream bytes.Buffer
	require.NoError(t, Encode(&stream, testFormat, func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	}))
	return stream.Bytes()
}

func decodeBytes(stream []byte, format Format) (content []byte, err error) {
	err = Decode(bytes.NewReader(stream), format, func(reader io.Reader) (err error) {
		content, err = io.ReadAll(reader)
		return err
	})
	return content, err
}

func TestContentSurvivesBlockBoundaries(t *testing.T) {
	for _, size := range []int{0, 1, maxBlockBytes, 2*maxBlockBytes + 1} {
		content := bytes.Repeat([]byte("0123456"), size)[:size]
		decoded, err := decodeBytes(encodeBytes(t, content), testFormat)
		require.NoError(t, err)
		require.Equal(t, content, decoded)
	}
}

func TestEveryFlipAndTruncationIsDetected(t *testing.T) {
	stream := encodeBytes(t, []byte("some content"))
	for offset := range stream {
		flipped := slices.Clone(stream)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, stream[:offset]} {
			_, err := decodeBytes(damaged, testFormat)
			require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
		}
	}
}

func TestAnotherVersionIsNotCorruption(t *testing.T) {
	_, err := decodeBytes(encodeBytes(t, nil), Format{Name: "test", Version: 2})
	require.ErrorIs(t, err, ErrUnsupportedVersion)
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestFailedWriteKeepsThePreviousDurableFile(t *testing.T) {
	fs := vfs.NewCrashableMem()
	require.NoError(t, CreateDirectory(fs, "/a/b"))
	require.NoError(t, WriteBytes(fs, "/a/b/file", testFormat, []byte("old")))
	failure := errors.New("planted")
	require.ErrorIs(t, Write(fs, "/a/b/file", testFormat, func(io.Writer) error { return failure }), failure)
	content, err := ReadBytes(fs.CrashClone(vfs.CrashCloneCfg{}), "/a/b/file", testFormat)
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeBytes(f, []byte("content")))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if content, err := decodeBytes(stream, testFormat); err == nil {
			require.Less(t, len(content), len(stream))
		}
	})
}
