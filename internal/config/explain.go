package config

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// explain puts an error of decode in an operator's words, with its line.
func explain[T any](path string, text []byte, err error, decode func([]byte) (T, error)) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var all []error
		for _, e := range unknown.Errors {
			line, _ := e.Position()
			all = append(all, atLine(path, line, fmt.Sprintf("unknown key %q", strings.Join(e.Key(), "."))))
		}
		return errors.Join(all...)
	}
	if e, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := e.Position()
		return atLine(path, line, reword(e, text))
	}
	// The decoder gives no position when UnmarshalText refuses a value that isn't a
	// string. It is on the first line up to which the text fails in the same way.
	end, number := 0, 0
	for line := range bytes.Lines(text) {
		end, number = end+len(line), number+1
		if _, e := decode(text[:end]); e != nil && e.Error() == err.Error() {
			break
		}
	}
	return atLine(path, number, err.Error())
}

// The decoder has these two kinds of error only as text. One names Go's types, and the other takes a character's first byte for all of it.
var (
	wrongType = regexp.MustCompile(`cannot (?:decode TOML|store) .* (?:of type|into|in a) (\S+)`)
	firstByte = regexp.MustCompile(`U\+00[89A-F][0-9A-F]\b`)
)

func reword(e *toml.DecodeError, text []byte) string {
	problem := strings.TrimPrefix(e.Error(), "toml: ")
	if found := wrongType.FindStringSubmatch(problem); found != nil {
		return strings.Join(e.Key(), ".") + " must be " + kindOf(found[1])
	}
	if !firstByte.MatchString(problem) {
		return problem
	}
	number, column := e.Position()
	line := bytes.Split(text, []byte("\n"))[number-1]
	switch c, _ := utf8.DecodeRune(line[column-1:]); c {
	case utf8.RuneError, '\ufeff':
		return "save the file as UTF-8, without a byte order mark"
	case '\u00a0':
		return fmt.Sprintf("column %d has a non-breaking space (U+00A0); type a plain space there", column)
	default:
		return fmt.Sprintf("column %d has %#U; outside quotes and comments, type only ASCII", column, c)
	}
}

// kindOf says how a value of one of Go's types is written.
func kindOf(goType string) string {
	switch {
	case goType == "bool":
		return "true or false, without quotes"
	case goType == "string":
		return "text in quotes"
	case strings.HasPrefix(strings.TrimPrefix(goType, "u"), "int"):
		return "a whole number, without quotes"
	case strings.HasPrefix(goType, "[]"), goType == "config.Networks":
		return "a list in square brackets"
	}
	return "written as docs/configuration.md shows it"
}
