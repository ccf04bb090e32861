package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

const changesWaitMs = 20_000

type changesCommand struct {
	Cursor        *string `help:"Continue after this cursor (default: that of --cursor-file, or the present)."`
	CursorFile    string  `placeholder:"FILE" help:"Continue after the cursor in this file if it exists, and update it after each page."`
	Follow        bool    `default:"true" negatable:"" help:"Wait for further changes. With --no-follow, exit after the last one."`
	WithEmbedding bool    `help:"Include the embeddings that changed."`
	WithPayload   bool    `help:"Include the payload of each change that is still its record's newest."`
	WithExisting  bool    `help:"Without a cursor, also print each record that exists, before its later changes."`
	Partition     *string `placeholder:"INDEX/COUNT" help:"Read only one of COUNT equal shares of the ids, such as 0/8."`
	clientFlags
}

// parsePartition returns nil without the flag.
func (c *changesCommand) parsePartition() (*lagboundv1.Partition, error) {
	if c.Partition == nil {
		return nil, nil
	}
	indexText, countText, _ := strings.Cut(*c.Partition, "/")
	index, indexError := strconv.ParseUint(indexText, 10, 32)
	count, countError := strconv.ParseUint(countText, 10, 32)
	if indexError != nil || countError != nil {
		return nil, newInvalidArgument("--partition is %q, expected INDEX/COUNT such as 0/8", *c.Partition)
	}
	return &lagboundv1.Partition{Index: uint32(index), Count: uint32(count)}, nil
}

func (c *changesCommand) Run(ctx context.Context, streams *streams) error {
	partition, err := c.parsePartition()
	if err != nil {
		return err
	}
	request := &lagboundv1.ReadChangesRequest{
		WithEmbedding: c.WithEmbedding, WithPayload: c.WithPayload, WithExisting: c.WithExisting, Partition: partition,
	}
	if c.Follow {
		request.WaitMs = changesWaitMs
	}
	if c.Cursor != nil {
		if request.Cursor = *c.Cursor; request.Cursor == "" {
			return newInvalidArgument("--cursor is empty, expected a cursor; omit the flag to start at the present")
		}
	} else if c.CursorFile != "" {
		data, err := os.ReadFile(c.CursorFile)
		if request.Cursor = strings.TrimSpace(string(data)); err == nil && request.Cursor == "" {
			err = fmt.Errorf("%s is empty, expected a cursor or no file", c.CursorFile)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("--cursor-file: %w", err)
		}
	}
	config, err := c.buildClientConfig()
	if err != nil {
		return err
	}
	config.DisableRouting, config.DisableChangeMarks = true, true
	connection, err := client.New(config)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := endPartialLine(streams.stdout); err != nil {
		return err
	}
	err = c.printChanges(ctx, streams, connection, request)
	if request.Cursor != "" && c.CursorFile == "" &&
		(err == nil || ctx.Err() != nil || client.GetCode(err) == client.Unavailable) {
		fmt.Fprintf(streams.stderr, "Continue with: --cursor %s\n", request.Cursor)
	}
	if ctx.Err() != nil && client.GetCode(err) != 0 {
		if !c.Follow {
			return errors.New("interrupted before the last change, so the output is incomplete")
		}
		return nil // A signal is the usual end of this command.
	}
	return err
}

// printChanges advances request.Cursor past every page that it has printed.
func (c *changesCommand) printChanges(
	ctx context.Context, streams *streams, connection *client.Client, request *lagboundv1.ReadChangesRequest,
) error {
	var savedCursor string
	if c.Cursor == nil {
		savedCursor = request.Cursor
	}
	for {
		page, err := connection.ReadChanges(ctx, request)
		if err != nil {
			return err
		}
		if len(page.GetMissingShards()) > 0 {
			fmt.Fprintf(streams.stderr, "Some changes are delayed: %s.\n", describeMissingShards(page))
		}
		for _, change := range page.GetChanges() {
			removeUnreadEmbeddings(request.WithEmbedding && change.GetEmbeddingChanged(), change.GetRecord())
		}
		if _, err := streams.stdout.Write(c.formatChanges(page.GetChanges())); err != nil {
			return err
		}
		if c.CursorFile != "" && page.GetCursor() != savedCursor {
			if err := syncIfRegularFile(streams.stdout); err != nil {
				return fmt.Errorf("sync standard output: %w", err)
			}
			err := safefile.Replace(vfs.Default, c.CursorFile, "cursor", func(writer io.Writer) error {
				_, err := fmt.Fprintln(writer, page.GetCursor())
				return err
			})
			if err != nil {
				return fmt.Errorf("--cursor-file: %w", err)
			}
			savedCursor = page.GetCursor()
		}
		// The response with the first cursor has no record.
		isComplete := len(page.GetChanges()) == 0 && (request.Cursor != "" || !c.WithExisting)
		if request.Cursor = page.GetCursor(); !c.Follow && isComplete {
			if len(page.GetMissingShards()) > 0 {
				return &client.Error{Code: client.Unavailable, Message: "the output is incomplete: " + describeMissingShards(page)}
			}
			return nil
		}
	}
}

// endPartialLine keeps the first change apart from a line that a full disk or a crash has cut short.
func endPartialLine(output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return err
	}
	if hasPartialLine(file.Name(), info.Size()) {
		_, err = file.WriteString("\n")
	}
	return err
}

// hasPartialLine opens path again, because a shell opens standard output only for writing.
func hasPartialLine(path string, size int64) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var last [1]byte
	count, _ := file.ReadAt(last[:], size-1)
	return count == 1 && last[0] != '\n'
}

// syncIfRegularFile makes the output durable, so that no power loss leaves a cursor that is ahead of it.
func syncIfRegularFile(output io.Writer) error {
	file, isFile := output.(interface {
		Stat() (fs.FileInfo, error)
		Sync() error
	})
	if !isFile {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}

// formatChanges returns one line for each change.
func (c *changesCommand) formatChanges(changes []*lagboundv1.Change) []byte {
	var lines []byte
	for _, change := range changes {
		changed := change.GetRecord()
		switch {
		case c.JSON:
			if payload, isEscaped := rowformat.EscapePayload(changed.GetPayload()); isEscaped {
				change = proto.CloneOf(change)
				change.Record.Payload = payload
			}
			lines = jsonapi.AppendChange(lines, change)
		case change.GetDeleted():
			lines = fmt.Appendf(lines, "delete %s version %d", escapeText(changed.GetId()), changed.GetVersion())
		default:
			lines = fmt.Appendf(lines, "set    %s version %d%s",
				escapeText(changed.GetId()), changed.GetVersion(), formatChangedContent(changed))
		}
		lines = append(lines, '\n')
	}
	return lines
}

func formatChangedContent(changed *lagboundv1.Record) string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(changed.GetFields())) {
		fmt.Fprintf(&text, " %s=%s", name, formatValue(changed.GetFields()[name]))
	}
	if len(changed.GetEmbedding()) > 0 {
		text.WriteString(" embedding " + formatEmbedding(changed.GetEmbedding()))
	}
	for _, name := range listEmbeddingNames(changed) {
		fmt.Fprintf(&text, " embeddings.%s %s", name, cmp.Or(formatEmbedding(changed.GetEmbeddingValues(name)), "null"))
	}
	if changed.HasPayload() {
		text.WriteString(" payload " + changed.GetPayload())
	}
	return escapeText(text.String())
}
