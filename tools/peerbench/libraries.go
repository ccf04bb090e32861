package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

func getListing(row int) workload.Listing {
	return workload.Listing{Identity: workload.Identity{Slot: uint32(row)}}
}

// writeFile writes count items to a new file.
func writeFile(path string, count int, formatItem func(i int) []byte) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(file, 1<<20)
	for i := 0; i < count && err == nil; i++ {
		_, err = writer.Write(formatItem(i))
	}
	return errors.Join(err, writer.Flush(), file.Close())
}

// exportWorkload writes the files that README.md describes. embeddings has a row for each listing.
func exportWorkload(directory string, generator *workload.Generator, embeddings [][]float32, set *searchSet) error {
	return errors.Join(
		writeFile(filepath.Join(directory, "embeddings.f32"), len(embeddings), func(row int) []byte {
			return encodeEmbedding(embeddings[row])
		}),
		writeFile(filepath.Join(directory, "fields.tsv"), len(embeddings), func(row int) []byte {
			fields := generator.ComputeFields(getListing(row))
			return fmt.Appendf(nil, "%s\t%s\t%d\n", fields.Seller, fields.Category, fields.Price)
		}),
		writeFile(filepath.Join(directory, "queries.f32"), len(set.searches), func(i int) []byte {
			return encodeEmbedding(set.searches[i].Embedding)
		}),
		writeFile(filepath.Join(directory, "filters.tsv"), len(set.searches), func(i int) []byte {
			filter := set.searches[i].Filter
			categories := strings.Join(filter.Categories, ",")
			return fmt.Appendf(nil, "%s\t%s\t%d\t%d\n", filter.Seller, categories, filter.Price.Min, filter.Price.End)
		}),
	)
}

// libraryProcess is a child process that speaks the protocol of README.md.
type libraryProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
	methods [][]setting
}

// startLibrary returns while the process builds its index.
func startLibrary(ctx context.Context, commandLine, directory string) (*libraryProcess, error) {
	command := exec.CommandContext(ctx, "sh", "-c", "exec "+commandLine+` "$0"`, directory)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return &libraryProcess{command: command, input: input, output: bufio.NewReader(output)}, command.Start()
}

func (l *libraryProcess) stopProcess() {
	_ = l.command.Process.Kill() // It may have exited.
	_ = l.command.Wait()
}

func (l *libraryProcess) readWords() ([]string, error) {
	line, err := l.output.ReadString('\n')
	if err != nil {
		return nil, fmt.Errorf("reading the output of %q: %w", l.command, err)
	}
	return strings.Fields(line), nil
}

// waitUntilBuilt reads the line of methods.
func (l *libraryProcess) waitUntilBuilt() error {
	words, err := l.readWords()
	for _, word := range words {
		var method string
		var first, last int
		if _, err := fmt.Sscan(strings.ReplaceAll(word, ":", " "), &method, &first, &last); err != nil {
			return fmt.Errorf("%q printed %q; expected METHOD:FIRST:LAST", l.command, word)
		}
		l.methods = append(l.methods, listSettings(method, first, last))
	}
	return err
}

func (l *libraryProcess) listMethods() [][]setting { return l.methods }

func (l *libraryProcess) runSearches(
	_ context.Context, set *searchSet, class int, s setting,
) ([][]string, time.Duration, error) {
	if _, err := fmt.Fprintln(l.input, s.method, s.effort, class*set.queryCount, set.queryCount); err != nil {
		return nil, 0, err
	}
	results, cpuTime := make([][]string, set.queryCount), time.Duration(0)
	for i := range results {
		words, err := l.readWords()
		if err != nil {
			return nil, 0, err
		}
		for position, word := range words {
			number, err := strconv.Atoi(word)
			if err != nil {
				return nil, 0, fmt.Errorf("the output of %q: %w", l.command, err)
			}
			if position == 0 {
				cpuTime += time.Duration(number)
			} else {
				results[i] = append(results[i], getListing(number).FormatID())
			}
		}
	}
	return results, cpuTime / time.Duration(set.queryCount), nil
}

func compareLibraries(ctx context.Context, o options, generator *workload.Generator, arguments []string) error {
	directory, err := os.MkdirTemp("", "peerbench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	set, embeddings := drawSearches(generator, o.queryCount), computeEmbeddings(generator, o.recordCount)
	if err := exportWorkload(directory, generator, embeddings, set); err != nil {
		return err
	}
	names, libraries := make([]string, len(arguments)), make([]*libraryProcess, len(arguments))
	for i, argument := range arguments {
		name, commandLine, hasCommand := strings.Cut(argument, "=")
		if !hasCommand {
			return fmt.Errorf("a library is %q; expected NAME=COMMAND", argument)
		}
		if libraries[i], err = startLibrary(ctx, commandLine, directory); err != nil {
			return err
		}
		defer libraries[i].stopProcess()
		names[i] = name
	}
	listings := model.New(generator, vector.Cosine, 0)
	if err := acknowledgeBatch(listings, listings.PlanCreates(o.recordCount)); err != nil {
		return err
	}
	checker, err := newAnswerChecker(ctx, set, generator, listings)
	if err != nil {
		return err
	}
	built, err := buildIndex(generator, embeddings)
	if err != nil {
		return err
	}
	defer built.index.Close()
	contenders := listContenders("lagbound", built, checker)
	for i, library := range libraries {
		if err := library.waitUntilBuilt(); err != nil {
			return err
		}
		contenders = append(contenders, listContenders(names[i], library, checker)...)
	}
	return compareSearches(ctx, contenders, o.passCount)
}
