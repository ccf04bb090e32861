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

// EscapePayload returns the text of payload in a row of JSON Lines, and whether that differs from payload.
func EscapePayload(payload string) (text string, isEscaped bool) {
	if !strings.ContainsAny(payload, "\r\n") && payload == strings.TrimSpace(payload) {
		return payload, false
	}
	return escapedPayloadMarker + payloadEscaper.Replace(payload), true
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
