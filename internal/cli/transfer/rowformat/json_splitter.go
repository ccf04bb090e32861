package rowformat

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

var rowStartPattern = regexp.MustCompile(`^\s*\{\s*"`)

// jsonSplitter divides text into lines, and joins those of one JSON value.
type jsonSplitter struct {
	lines      *bufio.Scanner
	lineNumber int64
	// unreadLines precede the rest of lines.
	unreadLines [][]byte
	// mayBeInValue is set from a syntax error until a value is known to be outside the malformed one.
	mayBeInValue bool
}

func newJSONSplitter(input io.Reader) jsonSplitter {
	lines := bufio.NewScanner(decodeText(input))
	lines.Buffer(make([]byte, 256<<10), maxRowBytes)
	lines.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		length, line, err := bufio.ScanLines(data, isAtEnd)
		if line != nil {
			line = data[:length]
		}
		return length, line, err
	})
	return jsonSplitter{lines: lines}
}

// readLine returns the next line with its line break, which is valid until the next call, or io.EOF.
func (s *jsonSplitter) readLine() (line []byte, err error) {
	switch {
	case len(s.unreadLines) > 0:
		line, s.unreadLines = s.unreadLines[0], s.unreadLines[1:]
	case s.lines.Scan():
		line = s.lines.Bytes()
	case errors.Is(s.lines.Err(), bufio.ErrTooLong):
		return nil, fmt.Errorf("line %d exceeds the limit of %d bytes, expected one object on each line",
			s.lineNumber+1, maxRowBytes)
	case s.lines.Err() != nil:
		return nil, s.lines.Err()
	default:
		return nil, io.EOF
	}
	s.lineNumber++
	// Concatenated files have a byte order mark at the start of a later line.
	return bytes.TrimLeft(line, "\uFEFF"), nil
}

// joinLines returns the lines of the value that starts in firstLine, which readLine has just returned.
// A record spans lines if its payload has line breaks. The result is nil if no later line belongs
// to the value. If that is unknown, the error is final, because a line of a payload is no row.
func (s *jsonSplitter) joinLines(firstLine []byte) ([]byte, error) {
	firstNumber, lines := s.lineNumber, [][]byte{slices.Clone(firstLine)}
	source := &continuationReader{splitter: s, lines: lines, rest: lines[0], byteCount: len(firstLine)}
	decoder := jsontext.NewDecoder(source, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	_, err := decoder.ReadValue()
	joined := slices.Concat(source.lines...)
	// Text after the value may start another one.
	s.mayBeInValue = s.mayBeInValue || err != nil || len(bytes.TrimSpace(joined[decoder.InputOffset():])) > 0
	switch {
	case source.err != nil:
		return nil, source.err
	case source.nonBlankCount == 0:
	case err == nil:
		return joined, nil
	// After a truncated row, the next whole row may fit as a value, but the one after it is a syntax error.
	case errors.Is(err, io.ErrUnexpectedEOF) || source.nonBlankCount > 2 || bytes.HasPrefix(lines[0], pagePrefix):
		return nil, fmt.Errorf("line %d starts an object that is still unclosed or malformed at line %d",
			firstNumber, s.lineNumber)
	case source.nonBlankCount == 2 && !rowStartPattern.Match(source.lines[len(source.lines)-1]):
		return nil, s.newNestedLineError(firstNumber)
	}
	s.unreadLines, s.lineNumber = append(source.lines[1:], s.unreadLines...), firstNumber
	return nil, nil
}

// checkTopLevel fails if the value that starts at lineNumber, and was just read, is nested in a malformed one.
// A comma or a closing bracket follows every nested value.
func (s *jsonSplitter) checkTopLevel(lineNumber int64) error {
	for s.mayBeInValue {
		line, err := s.readLine()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		text := bytes.TrimSpace(line)
		if len(text) == 0 {
			continue
		}
		if bytes.ContainsAny(text[:1], ",]}") {
			return s.newNestedLineError(lineNumber)
		}
		s.unreadLines, s.mayBeInValue = slices.Insert(s.unreadLines, 0, slices.Clone(line)), false
		s.lineNumber--
	}
	return nil
}

func (s *jsonSplitter) newNestedLineError(lineNumber int64) error {
	return fmt.Errorf("line %d is part of a malformed object that continues at line %d", lineNumber, s.lineNumber)
}

// continuationReader takes a further line only when it has returned all of the previous one.
type continuationReader struct {
	splitter *jsonSplitter
	lines    [][]byte
	rest     []byte
	// nonBlankCount excludes the first line.
	byteCount, nonBlankCount int
	err                      error
}

func (r *continuationReader) Read(buffer []byte) (int, error) {
	for len(r.rest) == 0 {
		line, err := r.splitter.readLine()
		if r.byteCount += len(line); r.byteCount > maxRowBytes {
			err = fmt.Errorf("the object that starts in line %d exceeds the limit of %d bytes",
				r.splitter.lineNumber-int64(len(r.lines)), maxRowBytes)
		}
		if err != nil {
			if !errors.Is(err, io.EOF) {
				r.err = err
			}
			return 0, err
		}
		r.rest = slices.Clone(line)
		if r.lines = append(r.lines, r.rest); len(bytes.TrimSpace(line)) > 0 {
			r.nonBlankCount++
		}
	}
	count := copy(buffer, r.rest)
	r.rest = r.rest[count:]
	return count, nil
}
