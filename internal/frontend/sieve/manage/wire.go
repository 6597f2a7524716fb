package manage

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
)

// The syntax of RFC 5804, section 4.

const (
	maxLine      = 8 << 10  // of a command, apart from its literals
	maxLogin     = 32 << 10 // the literals of one that comes before the login: a token can be long
	maxArguments = 4
	// A literal that is too large is passed over, so that the client hears why. Beyond this, the client is sent away.
	maxSkipped = 16 << 20
)

var (
	errSyntax   = errors.New("the command can't be read")
	errTooLarge = errors.New("the command is too large")
	errHopeless = errors.New("the command is far too large")
)

// readCommand returns the words, strings and literals of a command, whose literals may have room bytes in all.
// After errSyntax or errTooLarge all of it has been read, and after any other error the connection is of no more use.
func readCommand(in *bufio.Reader, room int) (words []string, problem error) {
	for range maxArguments {
		raw, err := in.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) {
			return nil, errHopeless
		} else if err != nil {
			return nil, err
		}
		line, size, literal := cutLiteral(strings.TrimRight(string(raw), "\r\n"))
		more, ok := splitWords(line)
		if words = append(words, more...); !ok {
			problem = errSyntax
		}
		switch {
		case !literal:
			return words, problem
		case size > maxSkipped:
			return nil, errHopeless
		case size > room:
			problem = errTooLarge
			_, err = in.Discard(size)
		default:
			var s strings.Builder // it grows as the bytes come, and not on the client's word
			_, err = io.CopyN(&s, in, int64(size))
			words, room = append(words, s.String()), room-size
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, errHopeless
}

// cutLiteral takes {n+} from the end of a line. Some clients leave out the plus, and don't wait either.
func cutLiteral(line string) (rest string, size int, found bool) {
	open := strings.LastIndexByte(line, '{')
	if open < 0 || !strings.HasSuffix(line, "}") {
		return line, 0, false
	}
	n, err := strconv.ParseUint(strings.TrimSuffix(line[open+1:len(line)-1], "+"), 10, 31)
	if errors.Is(err, strconv.ErrSyntax) {
		return line, 0, false
	}
	return line[:open], int(n), true
}

func splitWords(line string) (words []string, ok bool) {
	for line = strings.TrimLeft(line, " "); line != ""; line = strings.TrimLeft(line, " ") {
		var word string
		if line[0] != '"' {
			word, line, _ = strings.Cut(line, " ")
		} else if word, line, ok = cutQuoted(line); !ok {
			return words, false
		}
		words = append(words, word)
	}
	return words, true
}

func cutQuoted(line string) (text, rest string, ok bool) {
	var s strings.Builder
	for i := 1; i < len(line); i++ {
		if line[i] == '"' {
			return s.String(), line[i+1:], true
		}
		if line[i] == '\\' && i+1 < len(line) {
			i++
		}
		s.WriteByte(line[i])
	}
	return "", "", false
}

var escape = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func quote(s string) string {
	const longestQuoted = 1024
	if len(s) > longestQuoted || strings.ContainsAny(s, "\r\n\x00") {
		return literal(s)
	}
	return `"` + escape.Replace(s) + `"`
}

func literal(s string) string { return fmt.Sprintf("{%d}\r\n%s", len(s), s) }

// response ends a command (section 1.2).
type response struct{ word, code, text string }

func ok(text string) response        { return response{"OK", "", text} }
func no(code, text string) response  { return response{"NO", code, text} }
func bye(code, text string) response { return response{"BYE", code, text} }

func (r response) String() string {
	if r.code == "" {
		return r.word + " " + quote(r.text)
	}
	return r.word + " (" + r.code + ") " + quote(r.text)
}
