package rowformat

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

const (
	csvDelimiters  = ",;\t|"
	csvBufferBytes = 256 << 10
	byteOrderMark  = "\uFEFF"
)

var (
	bareDelimiterPattern = regexp.MustCompile(`[,;]\S`)
	exportHeaderPattern  = regexp.MustCompile(`(\tembedding\t|,embedding,)payload$`)
)

type csvReader struct {
	rows    *csv.Reader
	lines   csvLineReader
	options ReadOptions
	// limit bounds the bytes that rows may read for one row.
	limit    *io.LimitedReader
	lastLine int64
	header   []string
	columns  []column
	// requiredCount is the number of cells up to the last named column.
	requiredCount int
	// unnamed marks the columns that must be empty.
	unnamed []bool
	// isWidthKnown says that a row has shown whether the rows are padded beyond the header.
	isWidthKnown bool
	// isExport says that the current file starts as a CSVWriter's output does.
	isExport bool
}

// NewCSVReader reads a table whose first non-blank line is its header. The
// delimiter is the one of comma, semicolon, tab and | that gives an id column.
func NewCSVReader(input io.Reader, options ReadOptions) (Reader, error) {
	source := bufio.NewReader(input)
	start, _ := source.Peek(len(byteOrderMark)) // The next read returns any error again.
	hasMark := string(start) == byteOrderMark
	r := &csvReader{options: options, limit: &io.LimitedReader{R: decodeText(source), N: maxRowBytes}}
	r.lines = csvLineReader{input: bufio.NewReaderSize(r.limit, csvBufferBytes), dialect: options.Dialect}
	if r.lines.isSwapped = hasCRLineEnds(r.lines.input); r.lines.isSwapped {
		r.lines.input = bufio.NewReaderSize(lineEndSwapper{r.lines.input}, csvBufferBytes)
	}
	line, err := r.readHeaderLine()
	if err != nil {
		return nil, err
	}
	r.isExport = hasMark && exportHeaderPattern.MatchString(line)
	// No database writes a quoted header.
	if r.isExport && strings.Contains(line, "\t") || slices.ContainsFunc(strings.Split(line, "\t"), isQuoted) {
		r.lines.dialect = cmp.Or(options.Dialect, CSVDialect)
	}
	r.lines.headerLine, r.lastLine = r.lines.lineCount, r.lines.lineCount
	for _, delimiter := range csvDelimiters {
		// A wrong delimiter may well make the header invalid, or trim the tabs around id.
		header, err := newCSVParser(strings.NewReader(line), delimiter).Read()
		if err == nil && findName(header, "id") >= 0 && len(r.header) < min(len(header), 2) {
			r.rows, r.header, r.lines.delimiter = newCSVParser(&r.lines, delimiter), header, delimiter
		}
	}
	if r.header == nil {
		return nil, fmt.Errorf("line %d is %.80q, expected a header with an id column, "+
			"delimited by commas, semicolons, tabs or |", r.lines.headerLine, line)
	}
	if err := r.resolveHeader(options); err != nil {
		return nil, fmt.Errorf("line %d: %w", r.lines.headerLine, err)
	}
	return r, nil
}

func newCSVParser(input io.Reader, delimiter rune) *csv.Reader {
	parser := csv.NewReader(input)
	parser.Comma, parser.FieldsPerRecord, parser.ReuseRecord = delimiter, -1, true
	parser.TrimLeadingSpace = delimiter != '\t'
	return parser
}

// readHeaderLine skips blank rows and Excel's sep= line.
func (r *csvReader) readHeaderLine() (string, error) {
	for {
		line, err := r.lines.input.ReadString('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return "", err
		}
		r.lines.lineCount++
		line = strings.TrimRight(trimMark(line), "\r\n")
		content := strings.Trim(line, csvDelimiters+`" `)
		switch {
		case strings.Contains(line, "\x00"):
			return "", newBinaryError(r.lines.lineCount)
		case strings.Contains(line, "\r"):
			return "", fmt.Errorf("line %d ends differently from the first, expected only LF, CRLF or CR", r.lines.lineCount)
		case content != "" && content != "sep=":
			return line, nil
		case err != nil:
			return "", errors.New("the file is empty, expected a header with an id column")
		}
	}
}

// resolveHeader gives each unnamed column the name #N, by which a flag can select it.
func (r *csvReader) resolveHeader(options ReadOptions) (err error) {
	trimCells(r.header)
	names := slices.Clone(r.header)
	r.unnamed = make([]bool, len(names))
	for index, name := range names {
		if name != "" {
			r.requiredCount = index + 1
			continue
		}
		names[index] = fmt.Sprintf("#%d", index+1)
		if findName(slices.Concat(options.IgnoredColumns, options.PayloadColumns), names[index]) < 0 {
			r.unnamed[index] = true
			options.IgnoredColumns = append(slices.Clip(options.IgnoredColumns), names[index])
		}
	}
	r.columns, err = options.resolveHeader(names)
	return err
}

func trimCells(cells []string) {
	for index := range cells {
		cells[index] = strings.TrimSpace(cells[index])
	}
}

func (r *csvReader) ReadRow() (Row, error) {
	for {
		r.limit.N = maxRowBytes
		cells, err := r.lines.readCells(r.rows)
		if r.limit.N <= 0 {
			return Row{}, fmt.Errorf("the row after line %d exceeds the limit of %d bytes: check it for an unclosed quote",
				r.lastLine, maxRowBytes)
		}
		if err == nil && !r.isWidthKnown {
			if err := r.extendHeader(cells); err != nil {
				return Row{}, err
			}
		}
		if (err != nil || len(cells) > len(r.columns)) && !errors.Is(err, io.EOF) {
			if err != nil {
				cells = nil
			}
			if hasHeader, err := r.endsWithOtherHeader(cells); err != nil {
				return Row{}, err
			} else if hasHeader {
				return Row{}, fmt.Errorf("line %d seems to end with the header of another file: "+
					"end each file with a line break, import the files separately, "+
					"or, if it is a row, pass --same-columns",
					r.lines.lineCount)
			}
		}
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return r.convertSyntaxError(syntax)
		} else if err != nil {
			return Row{}, err
		}
		line, _ := r.rows.FieldPos(0)
		r.lastLine = r.lines.headerLine + int64(line)
		markedCell := cells[0]
		cells[0] = trimMark(cells[0]) // An appended file may start with a byte order mark.
		switch {
		case r.hasMergedRows(cells):
			return Row{}, fmt.Errorf(`line %d starts a quoted cell that contains whole rows, which suggests a stray quote: `+
				`enclose such a cell in quotes and write each " in it as "", or use JSON Lines`, r.lastLine)
		case r.isExport && markedCell != cells[0] && len(cells) == len(r.columns) && !r.isHeader(cells):
			return Row{Position: r.lastLine, Err: fmt.Errorf("the row starts with %+.64q, whose U+FEFF is part of the id in "+
				"an export of release 0.4.0 or earlier: export again, write the cell as %.70s, or remove the character",
				markedCell, escapeCell(markedCell))}, nil
		case areBlank(cells) || separatorLinePattern.MatchString(r.lines.line):
		case !r.isHeader(cells):
			return r.decodeCells(cells), nil
		default:
			if err := r.replaceHeader(cells); err != nil {
				return Row{}, err
			}
			r.isExport = markedCell != cells[0] && exportHeaderPattern.MatchString(strings.TrimRight(r.lines.line, "\r\n"))
		}
	}
}

// hasMergedRows reports whether cells span several lines that would each be a row in a file without quoting.
func (r *csvReader) hasMergedRows(cells []string) bool {
	delimiter := string(r.rows.Comma)
	index := slices.IndexFunc(cells, func(text string) bool { return strings.Contains(text, "\n") })
	if index < 0 || r.requiredCount < 2 {
		return false
	}
	// In prose, white space follows each comma and semicolon.
	if strings.ContainsAny(delimiter, ",;") && !bareDelimiterPattern.MatchString(cells[index]) {
		return false
	}
	rowCount := 0
	for line := range strings.Lines(strings.Join(cells, delimiter)) {
		if r.isValidCellCount(strings.Count(line, delimiter) + 1) {
			rowCount++
		} else if strings.TrimSpace(line) != "" {
			return false
		}
	}
	return rowCount > 1
}

// convertSyntaxError rejects one line. If the row spans several, the start of the
// next row is unknown, so reading ends.
func (r *csvReader) convertSyntaxError(syntax *csv.ParseError) (Row, error) {
	r.lastLine = r.lines.headerLine + int64(syntax.StartLine)
	if r.rows.Comma == '\t' {
		syntax.Err = fmt.Errorf("%w (if quotes are text in this file, pass --dialect postgres)", syntax.Err)
	}
	if syntax.Line != syntax.StartLine {
		return Row{}, fmt.Errorf("line %d starts a quoted cell that is still unclosed or malformed at line %d: %w",
			r.lastLine, r.lines.headerLine+int64(syntax.Line), syntax.Err)
	}
	if r.lines.err == nil && r.lines.hasOpenCell(r.rows.Comma) {
		return Row{}, fmt.Errorf("line %d has a stray quote and a quoted cell that it does not close: %w", r.lastLine, syntax.Err)
	}
	return Row{
		Position: r.lastLine, Err: fmt.Errorf(`%w at byte %d: enclose the cell in quotes and write each " in it as ""`,
			syntax.Err, syntax.Column),
	}, nil
}

// isValidCellCount allows no cell beyond the header. Even an empty one may have been shifted there.
func (r *csvReader) isValidCellCount(cellCount int) bool {
	return cellCount >= r.requiredCount && cellCount <= len(r.columns)
}

func (r *csvReader) decodeCells(cells []string) Row {
	builder := newRowBuilder(&r.options)
	if r.endsWithSeparatorLine() {
		builder.setError(errors.New(
			"the row seems to end with the sep= line of another file: end each file with a line break, or quote the cell"))
	}
	if !r.isValidCellCount(len(cells)) {
		expectedCount, hint := min(max(len(cells), r.requiredCount), len(r.columns)), ""
		if len(cells) > len(r.columns) && areBlank(cells[len(r.columns):]) {
			hint = ", and if it is only padding, end the header with that delimiter too"
		}
		builder.setError(fmt.Errorf("the row has %d cells, expected %d as in the header: "+
			"a cell that contains %q must be quoted%s", len(cells), expectedCount, r.rows.Comma, hint))
	}
	for index, text := range cells[:min(len(cells), len(r.columns))] {
		switch text = strings.TrimSpace(text); {
		case r.unnamed[index] && text != "":
			builder.setError(fmt.Errorf("column %d is %.64q but has no name in the header: "+
				"name it, or drop it with --ignore-columns '#%[1]d'", index+1, text))
		case r.lines.dialect == PostgresDialect:
			builder.setPostgresCell(r.columns[index], cells[index])
		case r.mayHaveLiteralQuotes(index, text):
			builder.setError(fmt.Errorf("%s is %#.64q in quotes, which may be part of the value: pass --dialect postgres "+
				"for a database's text format, or --dialect csv to remove them", r.columns[index].name, text))
		case r.columns[index].role == ignoredRole:
		case text == "":
			builder.setMissing(r.columns[index])
		case r.mayHaveEscapes(text):
			builder.setError(fmt.Errorf("%s is %#.64q, whose backslash may start an escape: pass --dialect postgres "+
				"for a database's text format, or --dialect csv to keep backslashes", r.columns[index].name, text))
		case text == nullMarker:
			builder.setError(fmt.Errorf("%s is %s, which a database writes for NULL: "+
				"pass --dialect postgres for its text format, leave the cell empty, or %s", r.columns[index].name, text, r.adviseEscape(text)))
		case r.columns[index].role == idRole && isTotalLabel(text):
			builder.setError(fmt.Errorf("id is %q, which suggests a summary row: delete the row, or %s", text, r.adviseEscape(text)))
		case r.columns[index].role.isText() && isRoundedNumber(text):
			builder.setError(
				fmt.Errorf(
					"%s is %q, which suggests a number that a spreadsheet rounded, or pandas did: load the column as text there, "+
						"or %s", r.columns[index].name, text, r.adviseEscape(text)))
		case r.columns[index].role.isText() && isWidenedInteger(text):
			builder.setError(fmt.Errorf("%s is %q, which may be an integer that pandas stored as a float: "+
				"give the column the type Int64 there, or %s", r.columns[index].name, text, r.adviseEscape(text)))
		case r.columns[index].role == listRole && isFloatList(text, r.options.ListSeparator):
			builder.setError(fmt.Errorf("%s is %.64q, which may be integers that pandas stored as floats: "+
				"give them the type Int64 there, or write the list as JSON strings", r.columns[index].name, text))
		case r.columns[index].role.isText() && strings.Contains(text, replacementCharacter) &&
			(unescapeCell(text) == text || r.options.Apostrophes == TextApostrophes):
			builder.setError(fmt.Errorf("%s is %.64q, whose U+FFFD suggests damaged text: repair it, or %s",
				r.columns[index].name, text, r.adviseEscape(text)))
		case r.columns[index].role.isText() && strings.Contains(text, "\x00"):
			builder.setError(fmt.Errorf("%s is %.64q, whose NUL bytes suggest UTF-16 in a UTF-8 file: "+
				"convert it, or %s", r.columns[index].name, text, r.adviseEscape(text)))
		default:
			r.setEscapedCell(&builder, r.columns[index], text)
		}
	}
	row := builder.buildRow(r.lastLine)
	row.LacksLineBreak = strings.TrimRight(r.lines.line, "\r\n") == r.lines.line
	return row
}
