package cli

import (
	"fmt"
	"os"
	"reflect"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/alecthomas/kong"
)

// checkRepeatedFlags rejects a second occurrence of a flag that has the tag once.
// Kong would keep only the last, and a discarded --filter widens a purge.
func checkRepeatedFlags(parsed *kong.Context) error {
	isSeen := map[*kong.Flag]bool{}
	for _, element := range parsed.Path {
		flag := element.Flag
		if flag == nil || !flag.Tag.Has("once") {
			continue
		}
		if isSeen[flag] {
			return fmt.Errorf("--%s is given twice, expected %s", flag.Name, flag.Tag.Get("once"))
		}
		isSeen[flag] = true
	}
	return nil
}

// checkMissingValues rejects a flag that took the next flag as its value, as it does
// after an empty shell variable. That would disable a --dry-run or an --if-version.
func checkMissingValues(parsed *kong.Context) error {
	flags := map[string]*kong.Flag{}
	for _, flag := range parsed.Flags() {
		flags["--"+flag.Name] = flag
	}
	for i := 0; i+1 < len(parsed.Args) && parsed.Args[i] != "--"; i++ {
		name := parsed.Args[i]
		nextName, _, _ := strings.Cut(parsed.Args[i+1], "=")
		if flag := flags[name]; flag != nil && !flag.IsBool() && flags[nextName] != nil {
			return fmt.Errorf("%s is followed by the flag %s, expected a value or %[1]s=VALUE", name, nextName)
		}
	}
	return nil
}

// checkEncoding rejects invalid UTF-8, which Kong replaces with U+FFFD, so that different ids become equal.
func checkEncoding(parsed *kong.Context) error {
	for i, argument := range parsed.Args {
		if !utf8.ValidString(argument) {
			return fmt.Errorf("argument %d is %.64q, expected valid UTF-8", i+1, argument)
		}
	}
	for _, flag := range parsed.Flags() {
		for _, name := range flag.Envs {
			if value := os.Getenv(name); !utf8.ValidString(value) {
				return fmt.Errorf("%s is %.64q, expected valid UTF-8", name, value)
			}
		}
	}
	return nil
}

// useDecimalIntegers replaces Kong's integer syntax, in which 010 is 8.
func useDecimalIntegers(parser *kong.Kong) error {
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		if err := kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)).Apply(parser); err != nil {
			return err
		}
	}
	return nil
}

func decodeDecimal(decoding *kong.DecodeContext, target reflect.Value) error {
	token, err := decoding.Scan.PopValue("integer")
	if err != nil {
		return err
	}
	text, bitCount := fmt.Sprint(token.Value), target.Type().Bits()
	if value, err := strconv.ParseInt(text, 10, bitCount); err == nil && target.CanInt() {
		target.SetInt(value)
	} else if value, err := strconv.ParseUint(text, 10, bitCount); err == nil && target.CanUint() {
		target.SetUint(value)
	} else {
		return fmt.Errorf("the value is %.64q, expected a decimal %s", text, target.Kind())
	}
	return nil
}

// splitAddresses splits text at commas and white space.
func splitAddresses(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
}

// splitNames splits text at commas that have no backslash, and drops the white space around each name.
func splitNames(text string) (names []string) {
	for _, name := range kong.SplitEscaped(text, ',') {
		if name = strings.TrimSpace(name); name != "" {
			names = append(names, name)
		}
	}
	return names
}

// newListMapper returns the decoder of a []string, which appends the elements of a flag's value or of all arguments.
func newListMapper(split func(string) []string) kong.MapperFunc {
	return func(decoding *kong.DecodeContext, target reflect.Value) error {
		for {
			token, err := decoding.Scan.PopValue("list")
			if err != nil {
				return err
			}
			target.Set(reflect.AppendSlice(target, reflect.ValueOf(split(fmt.Sprint(token.Value)))))
			if decoding.Value.Flag != nil || !decoding.Scan.Peek().IsValue() {
				return nil
			}
		}
	}
}
