package transfer

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

func TestResumeAfterAFailedProducerUndoesNoEdit(t *testing.T) {
	// Each run's stream ends after one of these texts.
	for name, ends := range map[string][]string{
		"between batches":    {"m1999,100\n"},
		"between rows":       {"m9,100\n", "m1499,100\n", "m3210,100\n"},
		"inside a value":     {"m9,1", "m9,10", "m2500,1"},
		"inside an id":       {"\nm250", "\nm2500"},
		"before a line end":  {"m2500,100", "m2500,100"},
		"earlier on a retry": {"m2500,100\n", "price\n", "\nm", "m9,100\n", "m1500,1"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newResumeFixture(t)
			allRows := f.rows
			for _, end := range ends {
				before, _, found := strings.Cut(allRows, end)
				require.True(t, found)
				f.rows = before + end
				if _, err := f.runImport(); err != nil {
					require.ErrorContains(t, err, "the input ended before row 2501")
				}
				for id, price := range f.prices {
					if price == importedPrice {
						f.prices[id] = 2 * importedPrice
					}
				}
			}
			f.rows = allRows
			summary, err := f.runImport()
			require.NoError(t, err)
			require.Zero(t, f.regressionCount)
			require.EqualValues(t, resumedRowCount, summary.ImportedCount)
			require.Zero(t, summary.RejectedCount)
			require.Len(t, f.prices, resumedRowCount)
			for id, price := range f.prices {
				require.GreaterOrEqual(t, price, int64(importedPrice), id)
			}
		})
	}
}

func TestCheckpointCoversWrittenBatchesWhileTheStreamStalls(t *testing.T) {
	f := newResumeFixture(t)
	reader, writer := io.Pipe()
	var err error
	f.Input, err = OpenInput(io.MultiReader(strings.NewReader(f.rows), reader), rowformat.CSV,
		rowformat.ReadOptions{Schema: f.Schema})
	require.NoError(t, err)
	done := make(chan error)
	go func() {
		_, err := Import(t.Context(), f.ImportConfig)
		done <- err
	}()
	defer func() {
		require.NoError(t, writer.Close())
		require.NoError(t, <-done)
	}()
	require.Eventually(t, func() bool {
		var state importState
		_, err := (&checkpointFile{path: f.CheckpointPath, format: importCheckpointFormat}).loadState(&state)
		return err == nil && state.Finished.RowCount == resumedRowCount && len(state.Sent) == 0
	}, 30*time.Second, 10*time.Millisecond)
}

func TestProducerErrorMessageKeepsTheCheckpoint(t *testing.T) {
	f := newResumeFixture(t)
	allRows := f.rows
	f.rows, _, _ = strings.Cut(allRows, "m2000,")
	_, err := f.runImport()
	require.NoError(t, err)
	f.prices["m7"] = 2 * importedPrice

	f.rows = "id,price\nservice unavailable\n"
	_, err = f.runImport()
	require.ErrorIs(t, err, ErrNotResumable)

	f.rows = allRows
	summary, err := f.runImport()
	require.NoError(t, err)
	require.EqualValues(t, 2000, summary.ResumedCount)
	require.Zero(t, f.regressionCount)
}

func TestTruncatedFirstRowKeepsTheCheckpoint(t *testing.T) {
	f := newResumeFixture(t)
	allRows := f.rows
	f.rows, _, _ = strings.Cut(allRows, "m2000,")
	_, err := f.runImport()
	require.NoError(t, err)
	f.prices["m7"] = 2 * importedPrice

	f.rows = "id,price\nm0,1"
	_, err = f.runImport()
	require.ErrorIs(t, err, ErrNotResumable)

	f.rows = allRows
	summary, err := f.runImport()
	require.NoError(t, err)
	require.EqualValues(t, 2000, summary.ResumedCount)
	require.Zero(t, f.regressionCount)

	f.rows = "id,price\nother,1\n"
	_, err = f.runImport()
	require.ErrorIs(t, err, ErrNotResumable)
	require.NotContains(t, f.prices, "other")
}

func TestTruncatedInvalidFirstRowKeepsTheCheckpoint(t *testing.T) {
	f := newResumeFixture(t)
	allRows := strings.Replace(f.rows, "id,price\n", "id,price\nx,15.99\n", 1)
	f.rows, _, _ = strings.Cut(allRows, "m2000,")
	_, err := f.runImport()
	require.NoError(t, err)

	f.rows = "id,price\nx,15"
	_, err = f.runImport()
	require.ErrorIs(t, err, ErrNotResumable)

	f.rows = allRows
	summary, err := f.runImport()
	require.NoError(t, err)
	require.EqualValues(t, 2001, summary.ResumedCount)
}

// L522
func TestResumeRefusesAStreamWithAnotherFirstRow(t *testing.T) {
	f := newResumeFixture(t)
	allRows := f.rows
	f.rows, _, _ = strings.Cut(allRows, "m2000,")
	_, err := f.runImport()
	require.NoError(t, err)
	f.prices["m7"] = 2 * importedPrice

	for _, firstRows := range []string{"m0,101\n", "other,1\n", "other,1\nm0,100\n", ""} {
		f.rows = strings.Replace(allRows, "m0,100\n", firstRows, 1)
		_, err = f.runImport()
		require.ErrorIs(t, err, ErrNotResumable, firstRows)
	}
	// The stream was saved to a file.
	file := &importFixture{
		t: t, cluster: f.fakeCluster, path: filepath.Join(t.TempDir(), "in.csv"), checkpointPath: f.CheckpointPath,
	}
	require.NoError(t, os.WriteFile(file.path, []byte(allRows), 0o600))
	_, err = file.runImport(true)
	require.ErrorIs(t, err, ErrNotResumable)
	require.Len(t, f.prices, 2000)
	require.Zero(t, f.regressionCount)
}

func TestStreamThatWroteNothingStartsAgain(t *testing.T) {
	f := newResumeFixture(t)
	f.rows = "id,price\na,x\nb,x\n"
	_, err := f.runImport()
	require.NoError(t, err)

	f.rows = "id,price\na,1\n"
	_, err = f.runImport()
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"a": 1}, f.prices)
}

func TestStreamThatEndsInsideAnIDChangesNoOtherRecord(t *testing.T) {
	f := newResumeFixture(t)
	var causes []string
	f.OnRejection = func(rejection Rejection) { causes = append(causes, rejection.Cause) }
	f.rows = "price,id\n1,m3\n2,m3"
	_, err := f.runImport()
	require.NoError(t, err)
	require.Equal(t, []string{errTruncatedRow.Error()}, causes)

	f.rows += "4\n"
	summary, err := f.runImport()
	require.NoError(t, err)
	require.Zero(t, summary.RejectedCount)
	require.Equal(t, map[string]int64{"m3": 1, "m34": 2}, f.prices)
}

func TestStreamResumesAfterALineBreakInsideARow(t *testing.T) {
	for _, test := range []struct {
		format            rowformat.Format
		start, error, end string
	}{
		{rowformat.CSV, "id,price,seller\na,1,s\nb,2,\"first\n", "", "second\"\n"},
		{rowformat.JSONLines, `{"id":"a","price":1}` + "\n" + `{"id":"b",` + "\n", "", `"price":2}` + "\n"},
		{rowformat.CSV, "id,price\na,1\n", "connection lost\n", "b,2\n"},
	} {
		f := newResumeFixture(t)
		f.format, f.rows = test.format, test.start+test.error
		_, err := f.runImport()
		require.NoError(t, err)

		f.rows = test.start + test.end
		summary, err := f.runImport()
		require.NoError(t, err, test)
		require.EqualValues(t, 1, summary.ResumedCount)
		require.EqualValues(t, 2, f.prices["b"])
	}
}

func TestShorterRetryKeepsTheLastRow(t *testing.T) {
	f := newResumeFixture(t)
	const rows = "id,price\nm1,1\nm2,1500\n"
	for _, length := range []int{len(rows) - 1, len(rows), len(rows) - 2, len(rows) - 6, len(rows)} {
		hasWholeRow := f.prices["m2"] == 1500
		f.rows = rows[:length]
		if _, err := f.runImport(); hasWholeRow && length < len(rows) {
			require.ErrorIs(t, err, ErrNotResumable)
			require.EqualValues(t, 1500, f.prices["m2"])
		} else {
			require.NoError(t, err)
		}
	}
	require.EqualValues(t, 1500, f.prices["m2"])
}

func TestOtherFlagsDoNotRestartAFinishedStream(t *testing.T) {
	for format, rows := range map[rowformat.Format]string{
		rowformat.CSV:       "\nid,price,seller\nm1,1,s\nm2,2,s\n",
		rowformat.JSONLines: `{"id":"m1","price":1,"color":"red"}` + "\n" + `{"id":"m2","price":2}` + "\n",
	} {
		f := newResumeFixture(t)
		f.format, f.rows = format, rows
		_, err := f.runImport()
		require.NoError(t, err)
		f.prices["m2"] = 99
		for _, options := range []rowformat.ReadOptions{
			{Schema: f.Schema, Mode: rowformat.Replace, IgnoredColumns: []string{"color"}},
			{Schema: f.Schema, IgnoredColumns: []string{"seller", "color"}},
		} {
			f.Input, err = OpenInput(strings.NewReader(rows), format, options)
			require.NoError(t, err)
			_, err = Import(t.Context(), f.ImportConfig)
			require.ErrorIs(t, err, ErrNotResumable)
			require.EqualValues(t, 99, f.prices["m2"])
		}
	}
}

func TestCompleteStreamNeedsNoFinalLineBreak(t *testing.T) {
	utf16Rows := "\xff\xfe" + strings.Join(strings.Split("price,id\n1,a\n", ""), "\x00") + "\x00"
	for _, rows := range []string{
		"id,price\na,1", "id,price,seller\na,1,s", "id,price,seller\na,1,", "id,price\na,1,",
		"id,price,payload\na,1,{}", "id,price,\na,1,", "id,price\r\na,1\r", "price,id\r\n1,a\r", utf16Rows,
	} {
		f := newResumeFixture(t)
		var err error
		f.Input, err = OpenInput(strings.NewReader(rows), f.format, rowformat.ReadOptions{Schema: f.Schema, IsComplete: true})
		require.NoError(t, err)
		_, err = Import(t.Context(), f.ImportConfig)
		require.NoError(t, err)
		require.Equal(t, map[string]int64{"a": 1}, f.prices, "%q", rows)
	}
}

// W33.
func TestPrefixOfAPipedValueIsNeverStored(t *testing.T) {
	const rows = "id,price\na,1\nb,19.99\n"
	f := newResumeFixture(t)
	for length := len("id,price\na,1\nb"); length <= len(rows); length++ {
		f.rows = rows[:length]
		summary, err := f.runImport()
		require.NoError(t, err)
		require.EqualValues(t, 1, summary.RejectedCount, f.rows)
		require.Equal(t, map[string]int64{"a": 1}, f.prices, f.rows)
	}
}
