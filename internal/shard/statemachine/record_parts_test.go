package statemachine_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

var imagePart = record.NewPartID(1000, record.Float16Embedding)

// countingFS counts the bytes that are read from and written to its files.
type countingFS struct {
	vfs.FS
	readBytes, writtenBytes atomic.Int64
}

type countingFile struct {
	vfs.File
	fs *countingFS
}

func (c *countingFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return countingFile{file, c}, nil
}

func (c *countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return c.wrapFile(c.FS.Create(name, category))
}

func (c *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return c.wrapFile(c.FS.Open(name, options...))
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.readBytes.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

func (f countingFile) Write(data []byte) (int, error) {
	f.fs.writtenBytes.Add(int64(len(data)))
	return f.File.Write(data)
}

func (f countingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.writtenBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func newTextOperation(kind record.OperationKind, field record.FieldID, byteCount int) record.Operation {
	operation := machinetest.NewOperation(kind, "a")
	text := record.Fields{}.Append(field, record.NewKeyword(strings.Repeat("words", byteCount)[:byteCount]))
	operation.Parts = operation.Parts.Append(record.TextPart, text)
	return operation
}

func TestPriceEditNeitherReadsNorWritesParts(t *testing.T) {
	const partBytes, maxEditBytes = 4096, 600
	fs := &countingFS{FS: vfs.NewMem()}
	opened := machinetest.OpenStore(t, fs)
	defer opened.Close()
	s := openTestShard(t, opened, store.NewShardState(1, record.FullRange))
	applyAndScan := func(operation record.Operation) (readBytes, writtenBytes int) {
		fs.readBytes.Store(0)
		fs.writtenBytes.Store(0)
		require.Empty(t, s.write("", operation).Errors)
		require.NoError(t, opened.WithView(func(view *store.View) error {
			_, err := view.ScanChanges(s.state, s.state.Sequence-1, func(*store.Change) bool { return true })
			return err
		}))
		return int(fs.readBytes.Load()), int(fs.writtenBytes.Load())
	}
	incompressible := make([]byte, partBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	put := newTextOperation(record.Put, 2, partBytes)
	put.Parts, put.Embedding, put.Payload = put.Parts.Append(imagePart, incompressible), incompressible, incompressible

	readBytes, writtenBytes := applyAndScan(put)
	require.Greater(t, readBytes, 5*partBytes/2, "the change has three parts")
	require.InDelta(t, 4*partBytes, writtenBytes, partBytes/2, "the record and its change share each blob")

	readBytes, writtenBytes = applyAndScan(newPriceOperation(record.Patch, "a", 5))
	t.Logf("a price edit reads %d bytes and writes %d", readBytes, writtenBytes)
	require.Less(t, max(readBytes, writtenBytes), maxEditBytes)
}

func TestPatchCannotExceedThePartLimits(t *testing.T) {
	s := newTestShard(t)
	largest := newTextOperation(record.Put, 2, record.MaxTextBytes-1)
	largest.ID, largest.SourceVersion = bytes.Repeat([]byte("a"), record.MaxIDBytes), 1<<63-1
	largest.Fields = largest.Fields.Append(1, record.NewKeyword(strings.Repeat("x", record.MaxFieldsBytes-4)))
	largest.Embedding, largest.Payload = make([]byte, 512), bytes.Repeat([]byte("1"), store.MaxInlinePayloadBytes)
	for i := range uint32(record.MaxPartCount - 1) {
		largest.Parts = largest.Parts.Append(record.NewPartID(1<<27+i, record.Float32Embedding), largest.Embedding)
	}
	require.Empty(t, s.write("", largest, newTextOperation(record.Patch, 3, 1)).Errors)

	furtherPart := machinetest.NewOperation(record.Patch, "a")
	furtherPart.Parts = furtherPart.Parts.Append(imagePart, []byte{1, 2})
	expected, _ := s.read("a")
	for _, refused := range []record.Operation{newTextOperation(record.Patch, 3, 2), furtherPart} {
		require.Equal(t, map[int]apierror.Code{0: apierror.InvalidArgument}, listErrorCodes(s.write("", refused)))
		actual, _ := s.read("a")
		require.Equal(t, expected, actual)
	}
}

// partsModel is the expected extensions of one record.
type partsModel struct {
	texts map[record.FieldID]record.Value
	image []byte
}

func (m *partsModel) encodeExtensions() record.Extensions {
	var extensions record.Extensions
	var text record.Fields
	for _, id := range slices.Sorted(maps.Keys(m.texts)) {
		text = text.Append(id, m.texts[id])
	}
	if text != nil {
		extensions.Parts = extensions.Parts.Append(record.TextPart, text)
	}
	if len(m.image) > 0 {
		extensions.Parts = extensions.Parts.Append(imagePart, m.image)
	}
	return extensions
}

// generatePartsOperation also applies its result to models.
func generatePartsOperation(random *rand.Rand, models map[record.Key]*partsModel) record.Operation {
	kinds := []record.OperationKind{record.Put, record.Patch, record.Patch, record.Patch, record.Delete}
	operation := machinetest.NewOperation(kinds[random.IntN(len(kinds))], fmt.Sprint(random.IntN(30)))
	if operation.Kind == record.Delete {
		delete(models, operation.Key)
		return operation
	}
	operation.Upsert = operation.Kind == record.Patch
	operation.ReplaceFields = operation.Upsert && random.IntN(5) == 0
	model := cmp.Or(models[operation.Key], &partsModel{texts: map[record.FieldID]record.Value{}})
	if models[operation.Key] = model; operation.Kind == record.Put || operation.ReplaceFields {
		clear(model.texts)
	}
	var text record.Fields
	for id := range record.FieldID(3) {
		switch random.IntN(5) {
		case 0:
			model.texts[id] = record.NewKeyword(strings.Repeat(fmt.Sprint(random.Int()), random.IntN(4)))
			text = text.Append(id, model.texts[id])
		case 1:
			delete(model.texts, id)
			text = text.Append(id, record.Value{})
		}
	}
	if text != nil {
		operation.Parts = operation.Parts.Append(record.TextPart, text)
	}
	if random.IntN(3) == 0 {
		model.image = bytes.Repeat([]byte{1, byte(random.Int())}, random.IntN(3))
		operation.Parts = operation.Parts.Append(imagePart, model.image)
	}
	return operation
}

func TestPartsMatchAModelForAnyBatchingAndAfterAnInstall(t *testing.T) {
	random, models := rand.New(rand.NewPCG(1, 2)), map[record.Key]*partsModel{}
	entries := make([]statemachine.Entry, 600)
	for i := range entries {
		commands := []statemachine.Command{machinetest.NewWrite(t, "", generatePartsOperation(random, models))}
		entries[i] = statemachine.Entry{Index: uint64(i + 1), Data: statemachine.EncodeEntry(machinetest.Unlimited, commands)}
	}
	var replicas []*store.Store
	for _, batchSize := range []int{1, 40, len(entries)} {
		replicas = append(replicas, newEmptyStore(t))
		applyLog(t, replicas[len(replicas)-1], entries, batchSize)
	}
	installed := newEmptyStore(t)
	staged, err := installed.StageSnapshot(bytes.NewReader(encodeSnapshot(t, replicas[0], 1)), acceptAll)
	require.NoError(t, err)
	require.NoError(t, staged.Install())
	_, expectedDigest := installed.GetDigest(1)

	for _, replica := range append(replicas, installed) {
		recordCount := 0
		//nolint:unparam // ScanParts determines the signature.
		compareRecord := func(key record.Key, stored *record.Record, _ record.Embedding) (bool, error) {
			recordCount++
			require.Equal(t, stored.HasPart(record.TextPart), stored.TextVersion != 0)
			stored.TextVersion = 0
			require.Equal(t, models[key].encodeExtensions(), stored.Extensions)
			return true, nil
		}
		require.NoError(t, replica.WithView(func(view *store.View) error {
			return view.ScanParts(record.FullRange, record.Key{}, store.SelectAllParts, compareRecord)
		}))
		require.Len(t, models, recordCount)
		require.Equal(t, machinetest.ComputeChecksum(t, installed, 1), machinetest.ComputeChecksum(t, replica, 1))
		_, digest := replica.GetDigest(1)
		require.Equal(t, expectedDigest, digest)
	}
}

func TestOvercommittedShardRefusesOnlyAPatchThatKeepsSomeText(t *testing.T) {
	const title, banner, absent record.FieldID = 2, 3, 4
	newClearingPatch := func(fields ...record.FieldID) record.Operation {
		patch, text := machinetest.NewOperation(record.Patch, "a"), record.Fields{}
		for _, field := range fields {
			text = text.Append(field, record.Value{})
		}
		patch.Parts = patch.Parts.Append(record.TextPart, text)
		return patch
	}
	s := newTestShard(t)
	require.Empty(t, s.write("", newTextOperation(record.Put, title, 100), newTextOperation(record.Patch, banner, 10)).Errors)
	s.header.Version, s.header.IsOvercommitted = statemachine.Version6, true
	require.Equal(t, map[int]apierror.Code{0: apierror.CapacityExceeded}, listErrorCodes(s.write("", newClearingPatch(banner))))
	require.Empty(t, s.write("",
		newClearingPatch(absent), newPriceOperation(record.Patch, "a", 5), newClearingPatch(title, banner)).Errors)
}
