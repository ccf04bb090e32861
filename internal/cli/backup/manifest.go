// Package backup copies a cluster's records to a directory or an S3 bucket, and
// back into an empty cluster. It uses only the public interface.
//
// A backup is a set of parts and a manifest. The manifest is written last, so a
// backup without one is incomplete.
package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

const (
	manifestName = "manifest.json"
	// formatVersion rises with anything that an earlier release would misread, such as a new field type.
	formatVersion = 4
	// maxObjectBytes bounds what is read of a part or a manifest.
	maxObjectBytes = 256 << 20
)

// A part is a safefile stream of size-delimited lagbound.v1.Record messages.
var partFormat = safefile.Format{Name: "backup-part", Version: 1}

// Manifest describes a complete backup.
type Manifest struct {
	FormatVersion int       `json:"format_version"`
	BackupID      string    `json:"backup_id"`
	StartedAt     time.Time `json:"started_at"`
	FinishedAt    time.Time `json:"finished_at"`

	Dimensions uint32 `json:"dimensions"`
	Metric     string `json:"metric"`
	// Without Embeddings, Dimensions and Metric describe the only embedding, which is float32.
	Embeddings *Embeddings `json:"embeddings,omitempty"`
	// Fields maps each field's name to its type.
	Fields map[string]string `json:"fields"`
	Text   *TextSettings     `json:"text,omitempty"`
	// UnindexedFields are those whose index was dropped.
	UnindexedFields []string `json:"unindexed_fields,omitempty"`
	// BuildingFields are those for which no index answered yet, and so may have had no memory.
	BuildingFields []string `json:"building_fields,omitempty"`
	LagBoundMs     uint64   `json:"lag_bound_ms"`
	Expiry         *Expiry  `json:"expiry,omitempty"`
	// IsMetadataUnconfirmed means that UnindexedFields and Expiry may be out of date, and Fields may lack unused ones.
	IsMetadataUnconfirmed bool `json:"metadata_unconfirmed,omitempty"`

	// HasSourceVersions means that some records have a source version.
	HasSourceVersions bool `json:"has_source_versions,omitempty"`

	// MaxVersion is at or above every version given out, also to deletes.
	MaxVersion  uint64 `json:"max_version"`
	RecordCount uint64 `json:"record_count"`
	Parts       []Part `json:"parts"`
	// SHA256 is the digest of the compact encoding of the preceding keys and an empty SHA256.
	SHA256 string `json:"sha256"`

	// Release 0.6.0 may ignore TextIndex, but omits it from its digest.
	// So ExtendedSHA256 covers it instead, and is empty without it.
	TextIndex
	ExtendedSHA256 string `json:"extended_sha256,omitempty"`

	// HashRangeCounts has the record count of each equal range of key hashes. Verify sets it.
	HashRangeCounts []uint64 `json:"-"`
}

// Expiry is the expiry schedule of the cluster that was backed up.
type Expiry struct {
	Field           string `json:"field"`
	IntervalSeconds uint64 `json:"interval_seconds,omitempty"`
	DailyAt         string `json:"daily_at,omitempty"`
	Suspended       bool   `json:"suspended,omitempty"`
}

// getRestoredExpiry suspends an unconfirmed schedule, which may have been cleared before the backup.
func (m *Manifest) getRestoredExpiry() *Expiry {
	if m.Expiry == nil || !m.IsMetadataUnconfirmed {
		return m.Expiry
	}
	expiry := *m.Expiry
	expiry.Suspended = true
	return &expiry
}

// Part is one object of records.
type Part struct {
	Name        string `json:"name"`
	RecordCount uint64 `json:"record_count"`
	SHA256      string `json:"sha256"`
	// LastEmbeddingSerial is the highest Embedding.Serial when the records were read.
	LastEmbeddingSerial uint32 `json:"last_embedding_serial,omitempty"`
}

func formatPartName(backupID string, firstHash uint64, number int64) string {
	return fmt.Sprintf("%s%s%06d.part", backupID, formatRangeInfix(firstHash), number)
}

func formatRangeInfix(firstHash uint64) string { return fmt.Sprintf("-%016x-", firstHash) }

// isOfRange reports whether p is from the snapshot of keyRange.
func (p Part) isOfRange(keyRange record.Range) bool {
	return strings.Contains(p.Name, formatRangeInfix(keyRange.First))
}

func computeDigest(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func (m Manifest) computeDigest() (string, error) {
	m.SHA256, m.TextIndex, m.ExtendedSHA256 = "", TextIndex{}, ""
	data, err := json.Marshal(m)
	return computeDigest(data), err
}

func (m *Manifest) computeExtendedDigest() string {
	if m.TextIndex == (TextIndex{}) {
		return ""
	}
	data := fmt.Appendf(nil, "%s %d", m.SHA256, m.TextAnalyzerVersion)
	if m.TextIndexLanguage != nil {
		data = fmt.Appendf(data, " %s", *m.TextIndexLanguage)
	}
	return computeDigest(data)
}

// GetSchema returns the schema of the cluster that was backed up, without TextIndex.
func (m *Manifest) GetSchema() *lagboundv1.Schema {
	schema := &lagboundv1.Schema{Dimensions: m.Dimensions, Metric: m.Metric, Fields: m.Fields}
	m.Text.addTo(schema)
	m.Embeddings.addTo(schema)
	return schema
}

func newBackupExistsError(storage Storage) error {
	return fmt.Errorf("%s holds a backup already, expected a new location", storage)
}

func checkNoManifest(ctx context.Context, storage Storage) error {
	_, err := storage.ReadObject(ctx, manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, newBackupExistsError(storage))
}

// writeManifest completes a backup, unless storage holds another.
func writeManifest(ctx context.Context, storage Storage, manifest *Manifest) (err error) {
	if manifest.SHA256, err = manifest.computeDigest(); err != nil {
		return err
	}
	manifest.ExtendedSHA256 = manifest.computeExtendedDigest()
	data, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	// Without conditional writes, this spares CreateObject its rounds.
	if err := checkNoManifest(ctx, storage); err != nil {
		return err
	}
	if err := storage.CreateObject(ctx, manifestName, append(data, '\n')); !errors.Is(err, fs.ErrExist) {
		return err
	}
	stored, err := ReadManifest(ctx, storage)
	if err == nil && stored.BackupID != manifest.BackupID {
		return newBackupExistsError(storage)
	}
	return err
}

// ReadManifest returns the verified manifest of the backup in storage.
func ReadManifest(ctx context.Context, storage Storage) (*Manifest, error) {
	data, err := storage.ReadObject(ctx, manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s, so it holds no complete backup", storage, manifestName)
	}
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{}
	if err := json.Unmarshal(data, manifest); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", safefile.ErrCorrupt, manifestName, err)
	}
	if manifest.FormatVersion < 1 || manifest.FormatVersion > formatVersion {
		return nil, fmt.Errorf("%w: the backup has version %d, and this build reads versions 1 to %d",
			safefile.ErrUnsupportedVersion, manifest.FormatVersion, formatVersion)
	}
	digest, err := manifest.computeDigest()
	if err == nil && digest != manifest.SHA256 {
		err = fmt.Errorf("%w: %s has the SHA-256 digest %s, expected %s",
			safefile.ErrCorrupt, manifestName, digest, manifest.SHA256)
	}
	if err == nil && manifest.computeExtendedDigest() != manifest.ExtendedSHA256 {
		err = fmt.Errorf("%w: the analyzer in %s does not match extended_sha256", safefile.ErrCorrupt, manifestName)
	}
	return manifest, err
}

// writePart stores recordCount records, given in their size-delimited encoding.
func writePart(ctx context.Context, storage Storage, name string, records []byte, recordCount uint64) (Part, error) {
	data := bytes.NewBuffer(make([]byte, 0, len(records)+4096))
	err := safefile.Encode(data, partFormat, func(writer io.Writer) error {
		_, err := writer.Write(records)
		return err
	})
	if err != nil {
		return Part{}, err
	}
	part := Part{Name: name, RecordCount: recordCount, SHA256: computeDigest(data.Bytes())}
	return part, storage.WriteObject(ctx, name, data.Bytes())
}

// readPart returns the content of a part if its digest is the manifest's.
func readPart(ctx context.Context, storage Storage, part Part) ([]byte, error) {
	if !filepath.IsLocal(part.Name) {
		return nil, fmt.Errorf("%w: the part name %q is outside the backup", safefile.ErrCorrupt, part.Name)
	}
	data, err := storage.ReadObject(ctx, part.Name)
	if err != nil {
		return nil, err
	}
	if digest := computeDigest(data); digest != part.SHA256 {
		return nil, fmt.Errorf("%w: %s has the SHA-256 digest %s, expected %s", safefile.ErrCorrupt, part.Name, digest, part.SHA256)
	}
	return data, nil
}

func decodePart(data []byte, visit func(*lagboundv1.Record) error) error {
	return safefile.Decode(bytes.NewReader(data), partFormat, func(content io.Reader) error {
		for reader := bufio.NewReaderSize(content, 64<<10); ; {
			message := &lagboundv1.Record{}
			err := protodelim.UnmarshalFrom(reader, message)
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err == nil {
				err = visit(message)
			}
			if err != nil {
				return err
			}
		}
	})
}
