package imap_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	lab "twinbox.dev/twinbox/internal/support/client"
)

// mirror is a client that keeps a copy of its folder from the responses alone.
type mirror struct {
	*lab.IMAP
	messages []lab.Message // by sequence number; what it has not been told is zero
}

// do runs a command, and applies every response to the copy.
func (m *mirror) do(format string, args ...any) error {
	command := fmt.Sprintf(format, args...)
	result, err := m.Do("%s", command)
	if err != nil && result.Done.Fields.At(0).String() != "EXPUNGEISSUED" {
		return fmt.Errorf("%s: %w", command, err)
	}
	verb, _, _ := strings.Cut(command, " ")
	for _, r := range result.Untagged {
		if (r.Kind == "EXPUNGE" || r.Kind == "VANISHED") && (verb == "FETCH" || verb == "STORE" || verb == "SEARCH") {
			return fmt.Errorf("%s: renumbered", command)
		}
		if err := m.apply(r); err != nil {
			return fmt.Errorf("%s: %w", command, err)
		}
	}
	return nil
}

func (m *mirror) apply(r lab.Response) error {
	n := int(r.Num)
	switch {
	case r.Kind == "EXISTS" && n >= len(m.messages):
		m.messages = append(m.messages, make([]lab.Message, n-len(m.messages))...)
	case r.Kind == "EXISTS" || n > len(m.messages):
		return fmt.Errorf("got %d %s, with %d messages", n, r.Kind, len(m.messages))
	case r.Kind == "EXPUNGE":
		m.messages = slices.Delete(m.messages, n-1, n)
	case r.Kind == "FETCH":
		known, told := &m.messages[n-1], r.Message()
		if told.UID != 0 && known.UID != 0 && told.UID != known.UID {
			return fmt.Errorf("message %d had UID %d, and now has %d", n, known.UID, told.UID)
		}
		known.UID = max(known.UID, told.UID)
		if told.Flags != nil {
			known.Flags = told.Flags
		}
	}
	return nil
}

func (m *mirror) act(r *rand.Rand) error {
	if len(m.messages) < 5 {
		return m.do("APPEND INBOX {3+}\r\n\r\nx")
	}
	n := 1 + r.IntN(len(m.messages))
	flag := []string{`\Seen`, `\Flagged`, `\Deleted`, "one", "two"}[r.IntN(5)]
	switch r.IntN(10) {
	case 0:
		return m.do("EXPUNGE")
	case 1:
		return m.do("COPY %d INBOX", n)
	case 2:
		return m.do("MOVE %d Trash", n)
	case 3:
		return m.do("STORE %d FLAGS (%s)", n, flag)
	case 4:
		return m.do("STORE 1:%d -FLAGS (%s)", n, flag)
	case 5, 6:
		// The server says nothing of this change, so the client makes it in its copy.
		if known := &m.messages[n-1]; known.Flags != nil && !slices.Contains(known.Flags, flag) {
			known.Flags = slices.Sorted(slices.Values(append(known.Flags, flag)))
		}
		return m.do("STORE %d +FLAGS.SILENT (%s)", n, flag)
	case 7:
		return m.do("FETCH %d (UID BODY[])", n)
	case 8:
		return m.do("UID SEARCH UNSEEN")
	}
	return m.do("UID FETCH 1:* FLAGS")
}

// Sessions on both sides change one folder at once. Each must be told enough to keep a true copy.
func TestACrowdStaysInStep(t *testing.T) {
	t.Parallel()
	p := startPair(t, testLimits())
	mirrors := make([]*mirror, 6)
	for i := range mirrors {
		c, err := lab.DialIMAP(p.sides[i%2].address, patience)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		mirrors[i] = &mirror{IMAP: c}
		for _, command := range []string{"LOGIN ann secret", "ENABLE " + []string{"NOTHING", "CONDSTORE", "IMAP4rev2"}[i%3], "SELECT INBOX"} {
			if err := mirrors[i].do("%s", command); err != nil {
				t.Fatal(err)
			}
		}
	}
	for round := range 30 {
		var group errgroup.Group
		for i, m := range mirrors {
			r := rand.New(rand.NewPCG(uint64(round), uint64(i)))
			group.Go(func() (err error) {
				for n := 0; n < 5 && err == nil; n++ {
					err = m.act(r)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
		for _, m := range mirrors {
			m.verify(t)
		}
	}
}

func (m *mirror) verify(t *testing.T) {
	if err := m.do("NOOP"); err != nil {
		t.Fatal(err)
	}
	believed := slices.Clone(m.messages)
	if err := m.do("UID FETCH 1:* FLAGS"); err != nil || len(m.messages) != len(believed) {
		t.Fatalf("believed in %d messages, but there are %d: %v", len(believed), len(m.messages), err)
	}
	for i, actual := range m.messages {
		if actual.UID == 0 || believed[i].Flags != nil && !slices.Equal(believed[i].Flags, actual.Flags) {
			t.Fatalf("believed %+v, but it is %+v", believed[i], actual)
		}
	}
}
