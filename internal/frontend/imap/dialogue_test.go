package imap_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// TestDialogues plays each file of testdata against a linked pair. The lines of a file are:
//
//	a: COMMAND        send it, tagged "t", on connection a
//	a> text           send a line as it is
//	a?                turn to connection a
//	  * RESPONSE      (indented) expect this line next
//	  OK text         expect the tagged OK, NO or BAD, starting with this text
//	  ...             pass over untagged lines until the next expected one
//	  ""              expect an empty line
//	  closed          expect the end of the connection
//	connect a         connect without logging in; any other first use logs in as ann
//	hangup a          close the connection
//	deliver a 3       deliver three messages to ann
//	ascending $x $y   check the order of numbers
//
// A connection's first letter is its side. In a response "..." matches anything, and $name
// matches the same number or id wherever it appears; after that, commands can use it too.
func TestDialogues(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			script, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			newDialogue(t, startPair(t, testLimits())).play(string(script))
		})
	}
}

type dialogue struct {
	t         *testing.T
	pair      *pair
	clients   map[string]*client
	current   *client
	values    map[string]string
	skipping  bool
	delivered int
}

func newDialogue(t *testing.T, p *pair) *dialogue {
	return &dialogue{t: t, pair: p, clients: map[string]*client{}, values: map[string]string{}}
}

func (d *dialogue) play(script string) {
	d.t.Helper()
	for i, line := range strings.Split(script, "\n") {
		if err := d.step(line); err != nil {
			d.t.Fatalf("line %d: %s\n%v", i+1, line, err)
		}
	}
}

func (d *dialogue) step(line string) error {
	if want, ok := strings.CutPrefix(line, "  "); ok {
		return d.expect(want)
	}
	word, rest, _ := strings.Cut(d.substitute(line), " ")
	switch word {
	case "", "#":
	case "connect":
		d.current = d.side(rest).dial(d.t)
		d.clients[rest] = d.current
	case "hangup":
		d.clients[rest].Close()
	case "deliver":
		count, _ := strconv.Atoi(rest[2:])
		for range count {
			d.delivered++
			d.side(rest).deliver(d.t, fmt.Sprintf("Subject: %d\r\n\r\nhello\r\n", d.delivered))
		}
	case "ascending":
		var last uint64
		for field := range strings.FieldsSeq(rest) {
			n, _ := strconv.ParseUint(field, 10, 64)
			if n <= last {
				return fmt.Errorf("got %s", rest)
			}
			last = n
		}
	default:
		name, verb := word[:len(word)-1], word[len(word)-1]
		if d.clients[name] == nil {
			d.clients[name] = d.side(name).login(d.t)
		}
		d.current = d.clients[name]
		if verb == ':' {
			d.current.send("t " + rest)
		} else if verb == '>' {
			d.current.send(rest)
		}
	}
	return nil
}

func (d *dialogue) side(name string) *side { return d.pair.sides[name[0]-'a'] }

func (d *dialogue) substitute(line string) string {
	return os.Expand(line, func(name string) string {
		if value, ok := d.values[name]; ok {
			return value
		}
		return "$" + name
	})
}

func (d *dialogue) expect(want string) error {
	switch status, _, _ := strings.Cut(want, " "); status {
	case "...":
		d.skipping = true
		return nil
	case "closed":
		if line, err := d.current.read(); err == nil || os.IsTimeout(err) {
			return fmt.Errorf("got %q, %v", line, err)
		}
		return nil
	case `""`:
		want = ""
	case "OK", "NO", "BAD":
		want = "t " + want + "..."
	}
	text := strings.ReplaceAll(regexp.QuoteMeta(d.substitute(want)), `\.\.\.`, ".*")
	pattern := regexp.MustCompile("^" + regexp.MustCompile(`\\\$(\w+)`).ReplaceAllString(text, `(?P<$1>[0-9a-f]+)`) + "$")
	for {
		got, err := d.current.read()
		if err != nil {
			return err
		}
		if match := pattern.FindStringSubmatch(got); match != nil {
			for i, name := range pattern.SubexpNames()[1:] {
				d.values[name] = match[i+1]
			}
			d.skipping = false
			return nil
		}
		if !d.skipping || strings.HasPrefix(got, "t ") {
			return fmt.Errorf("got %s\nwith %v", got, d.values)
		}
	}
}
