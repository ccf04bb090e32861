package cli

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

type unsyncableFile struct{ *os.File }

func (unsyncableFile) Sync() error { return syscall.EIO }

func TestCursorFileAdvancesOnlyAfterTheOutputIsSynced(t *testing.T) {
	startFakeNode(t, &lagboundv1.ReadChangesResponse{Cursor: "next"}, nil)
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	runChanges := func(stdout io.Writer) int {
		return Run([]string{"changes", "--no-follow", "--cursor-file", cursorPath}, strings.NewReader(""), stdout, io.Discard)
	}
	output, err := os.Create(filepath.Join(t.TempDir(), "changes.jsonl"))
	require.NoError(t, err)
	defer output.Close()
	require.Equal(t, exitFailure, runChanges(unsyncableFile{output}))
	require.NoFileExists(t, cursorPath)

	reader, pipe, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer pipe.Close()
	for _, stdout := range []*os.File{output, pipe} {
		require.Zero(t, runChanges(stdout))
		require.NoError(t, os.Remove(cursorPath))
	}
}

func TestChangesPrintsNoPayloadThatTheNodeOmitted(t *testing.T) {
	changes := []*lagboundv1.Change{{Record: &lagboundv1.Record{Id: "a"}}}
	startFakeNode(t, &lagboundv1.ReadChangesResponse{Cursor: "next", Changes: changes}, nil)
	output, err := os.Create(filepath.Join(t.TempDir(), "changes.jsonl"))
	require.NoError(t, err)
	defer output.Close()
	// The failed sync ends the command after one page.
	arguments := []string{"changes", "--json", "--cursor-file", output.Name() + ".cursor"}
	require.Equal(t, exitFailure, Run(arguments, strings.NewReader(""), unsyncableFile{output}, io.Discard))
	printed, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	require.Contains(t, string(printed), `{"id":"a","version":0,"fields":{}}`)
}

// W620
func TestChangesWithoutFollowFailsUnlessItsOutputIsComplete(t *testing.T) {
	startFakeNode(t, &lagboundv1.ReadChangesResponse{Cursor: "next", MissingShards: []uint64{2}}, nil)
	var stderr strings.Builder
	require.Equal(t, exitFailure, Run([]string{"changes", "--no-follow"}, strings.NewReader(""), io.Discard, &stderr))
	require.Contains(t, stderr.String(), "the output is incomplete")

	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	output := &streams{stdout: io.Discard, stderr: io.Discard}
	command := &changesCommand{Follow: true}
	command.Endpoints = []string{os.Getenv("LAGBOUND_ENDPOINTS")}
	require.NoError(t, command.Run(interrupted, output))
	command.Follow = false
	require.ErrorContains(t, command.Run(interrupted, output), "the output is incomplete")
}

func TestChangesStartsAfterAPartialLine(t *testing.T) {
	startFakeNode(t, &lagboundv1.ReadChangesResponse{Cursor: "next"}, nil)
	path := filepath.Join(t.TempDir(), "changes.jsonl")
	for content, expected := range map[string]string{"": "", "{}\n": "{}\n", "{}\n{\"ve": "{}\n{\"ve\n"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		output, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		require.Zero(t, Run([]string{"changes", "--json", "--no-follow"}, strings.NewReader(""), output, io.Discard))
		require.NoError(t, output.Close())
		printed, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(printed))
	}
}

func TestCursorFileReceivesACursorThatDidNotAdvance(t *testing.T) {
	startFakeNode(t, &lagboundv1.ReadChangesResponse{Cursor: "start"}, nil)
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	arguments := []string{"changes", "--no-follow", "--cursor", "start", "--cursor-file", cursorPath}
	for _, fileState := range []string{"absent", "outdated"} {
		require.Zero(t, Run(arguments, strings.NewReader(""), io.Discard, io.Discard))
		saved, err := os.ReadFile(cursorPath)
		require.NoError(t, err, fileState)
		require.Equal(t, "start\n", string(saved), fileState)
		require.NoError(t, os.WriteFile(cursorPath, []byte("expired\n"), 0o600))
	}
}

func TestChangesEscapesTheLineBreaksOfAPayload(t *testing.T) {
	changes := []*lagboundv1.Change{{Record: &lagboundv1.Record{Id: "a", Payload: "{\n\"a\":\t1\r\n}"}}}
	line := (&changesCommand{clientFlags: clientFlags{JSON: true}}).formatChanges(changes)
	require.True(t, json.Valid(line))
	require.Equal(t, 1, strings.Count(string(line), "\n"))
	require.Contains(t, string(line), `"payload":`+" \t\t \t  \t{\t \"a\":\t\t\t1\t\t \t }")
}
