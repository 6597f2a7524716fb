package dovecot

import (
	"bufio"
	"compress/flate"
	"fmt"
	"io"
	"net"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

// session is a connection that sends anything, and reads by IMAP's grammar more strictly
// than the lab's client: it keeps NIL, strings and atoms apart, and fails on stray blanks.
type session struct {
	t    testing.TB
	conn net.Conn
	in   *bufio.Reader
	out  *flate.Writer // after COMPRESS
}

func dial(t testing.TB, address string) *session {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	s := &session{t: t, conn: conn, in: bufio.NewReader(conn)}
	s.response() // the greeting
	return s
}

// exchange sends a line, and returns the responses up to a tagged one or a "+".
func (s *session) exchange(line string) (responses []list) {
	if s.out == nil {
		fmt.Fprintf(s.conn, "%s\r\n", line) // a failure shows when reading
	} else {
		fmt.Fprintf(s.out, "%s\r\n", line)
		s.out.Flush()
	}
	for {
		r := s.response()
		if responses = append(responses, r); r[0] != "*" {
			if line == "t COMPRESS DEFLATE" && r.String() == "(t OK)" {
				s.in = bufio.NewReader(flate.NewReader(s.in))
				s.out, _ = flate.NewWriter(s.conn, flate.DefaultCompression)
			}
			return responses
		}
	}
}

// list holds lists, and atoms and strings as string. Strings are in Go's quotes.
type list []any

func (l list) String() string {
	words := make([]string, len(l))
	for i, v := range l {
		words[i] = fmt.Sprint(v)
	}
	return "(" + strings.Join(words, " ") + ")"
}

var (
	statusLine = regexp.MustCompile(`^(\S+) (OK|NO|BAD|BYE) (?:\[([^\]]+)\](?: |$))?`)
	token      = regexp.MustCompile(`^(?:"(?:[ !#-\[\]-~\t\x{80}-\x{10ffff}]|\\["\\])*"|~?\{\d+\}$|(?:[^ ()\["{]|\[[^\]]*\])+)`)
	escaped    = regexp.MustCompile(`\\(.)`)
)

// response reads one response. Of a status response it keeps the code, but not the text.
func (s *session) response() list {
	line, err := s.line()
	if err == io.EOF {
		return list{"closed"}
	}
	if strings.HasPrefix(line, "+ ") {
		return list{"+"}
	}
	if m := statusLine.FindStringSubmatch(line); m != nil {
		return append(list{m[1], m[2]}, s.values(&m[3])...)
	}
	line = strings.TrimSuffix(line, " ") // Dovecot ends an empty SEARCH response so
	r := s.values(&line)
	if line != "" || len(r) < 2 {
		s.t.Fatalf("malformed response: %v before %q", r, line)
	}
	return r
}

func (s *session) line() (string, error) {
	s.conn.SetDeadline(time.Now().Add(time.Minute))
	line, err := s.in.ReadString('\n')
	if err != nil && err != io.EOF {
		s.t.Fatal(err)
	}
	return strings.TrimSuffix(line, "\r\n"), err
}

// values takes values off rest, up to its end or a closing parenthesis.
func (s *session) values(rest *string) list {
	values := list{}
	for *rest != "" && (*rest)[0] != ')' {
		if len(values) > 0 {
			*rest = strings.TrimPrefix(*rest, " ")
		}
		values = append(values, s.value(rest))
	}
	return values
}

func (s *session) value(rest *string) any {
	var ok bool
	if *rest, ok = strings.CutPrefix(*rest, "("); ok {
		values := s.values(rest)
		if *rest, ok = strings.CutPrefix(*rest, ")"); !ok {
			s.t.Fatalf("%v is never closed", values)
		}
		return values
	}
	word := token.FindString(*rest)
	*rest = (*rest)[len(word):]
	switch {
	case word == "":
		s.t.Fatalf("malformed response at %q", *rest)
	case word[0] == '"':
		return strconv.Quote(escaped.ReplaceAllString(word[1:len(word)-1], "$1"))
	case strings.HasSuffix(word, "}"):
		size, _ := strconv.Atoi(strings.Trim(word, "~{}"))
		literal := make([]byte, size)
		if _, err := io.ReadFull(s.in, literal); err != nil {
			s.t.Fatal(err)
		}
		*rest, _ = s.line()
		return strconv.Quote(string(literal))
	}
	return word
}
