package rowformat

import (
	"bytes"
	"strings"
)

// A row of JSON Lines cannot contain a payload's line breaks. In JSON text, literal line breaks and tabs occur only
// outside tokens, so escapes that consist of tabs and spaces leave the value the same for every JSON parser.

// escapedPayloadMarker follows the colon before an escaped payload. Another version needs another marker.
const escapedPayloadMarker = " \t\t \t  \t"

var (
	payloadEscaper   = strings.NewReplacer("\n", "\t ", "\r", "\t\t ", "\t", "\t\t\t")
	payloadUnescaper = strings.NewReplacer("\t ", "\n", "\t\t ", "\r", "\t\t\t", "\t")
)

func escapePayload(payload string) string {
	return escapedPayloadMarker + payloadEscaper.Replace(payload)
}

// unescapePayload returns the payload whose key and value end at the given offsets in line, if it has the marker.
func unescapePayload(line []byte, keyEnd, valueEnd int64) (payload string, isEscaped bool) {
	end := len(line) - len(bytes.TrimLeft(line[valueEnd:], " \t"))
	escaped, isEscaped := bytes.CutPrefix(line[keyEnd:end], []byte(":"+escapedPayloadMarker))
	if !isEscaped {
		return "", false
	}
	return payloadUnescaper.Replace(string(escaped)), true
}
