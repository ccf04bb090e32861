package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"
)

const (
	progressLineInterval = 2 * time.Second
	progressBarInterval  = 200 * time.Millisecond
	progressBarWidth     = 24
	clearLine            = "\r\x1b[K"
)

// progressBar redraws one line of a terminal, and writes nothing to any other output.
type progressBar struct {
	output          io.Writer
	isEnabled       bool
	start, lastDraw time.Time
	// The first update is the origin of the rate, since a resumed run starts in the middle.
	startCount    int64
	startFraction float64
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

func newProgressBar(output io.Writer) *progressBar {
	return &progressBar{output: output, isEnabled: isTerminal(output)}
}

// drawProgress shows rowCount, and a bar unless fraction is 0.
func (b *progressBar) drawProgress(rowCount int64, fraction float64) {
	now := time.Now()
	if b.start.IsZero() {
		b.start, b.lastDraw, b.startCount, b.startFraction = now, now, rowCount, fraction
	}
	if !b.isEnabled || now.Sub(b.lastDraw) < progressBarInterval {
		return
	}
	b.lastDraw, fraction = now, min(fraction, 1)
	elapsed := now.Sub(b.start)
	text := fmt.Sprintf("%s rows, %s/s",
		humanize.Comma(rowCount), humanize.Comma(int64(float64(rowCount-b.startCount)/elapsed.Seconds())))
	if fraction > b.startFraction {
		remaining := time.Duration(float64(elapsed) * (1 - fraction) / (fraction - b.startFraction))
		text = fmt.Sprintf("[%-*s] %3.0f%% %s, %s left", progressBarWidth,
			strings.Repeat("=", int(fraction*progressBarWidth)), 100*fraction, text, remaining.Round(time.Second))
	}
	fmt.Fprint(b.output, clearLine+text)
}

// clearProgress erases the line, so that a message can take it.
func (b *progressBar) clearProgress() {
	if b.isEnabled {
		fmt.Fprint(b.output, clearLine)
	}
}

// newRecordReporter returns a function that prints progress at intervals.
func newRecordReporter(streams *streams, verb string) func(doneCount, totalCount uint64) {
	var mutex sync.Mutex
	previous := time.Now()
	return func(doneCount, totalCount uint64) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(previous) >= progressLineInterval {
			previous = time.Now()
			fmt.Fprintf(streams.stderr, "%s %d of %d records.\n", verb, doneCount, max(doneCount, totalCount))
		}
	}
}
