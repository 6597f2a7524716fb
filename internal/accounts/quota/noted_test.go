package quota

import (
	"context"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

var ann = auth.Account{Name: "ann", Quota: 100}

// side is ann's home. Only the test's goroutine uses it.
type side struct {
	backend.Store
	*Warnings
	t        *testing.T
	bytes    int64
	notes    map[string]int
	behind   bool
	warnings int
}

type letterBody struct{ backend.Body }

func (letterBody) Release() {}

func (s *side) Usage(string) (mailbox.Usage, error)                      { return mailbox.Usage{Bytes: s.bytes}, nil }
func (s *side) Current() bool                                            { return !s.behind }
func (s *side) AtHome(string) (auth.Account, bool)                       { return ann, true }
func (s *side) Receive(context.Context, io.Reader) (backend.Body, error) { return letterBody{}, nil }
func (s *side) Deliver(context.Context, backend.Delivery) error          { s.warnings++; return nil }

func (s *side) NoteLevel(_ context.Context, _, note string, level int) error {
	s.notes[note] = level
	return nil
}

func (s *side) NotedLevel(_, note string) (int, bool) {
	level, noted := s.notes[note]
	return level, noted
}

// start forgets all that is only in memory.
func (s *side) start() *side {
	s.Warnings = NewWarnings([]int{80}, "", s, new(Changes), slog.New(slog.DiscardHandler))
	return s
}

// ours is mail that this side takes.
func (s *side) ours(bytes int64) *side {
	backend.Weighed(s.Watch(s.t.Context(), ann), "ann", s.bytes, s.bytes+bytes)
	return s.other(bytes)
}

// other is any other change.
func (s *side) other(bytes int64) *side {
	s.bytes += bytes
	s.changes.Note("ann")
	return s
}

func (s *side) rest() *side {
	for range 3 {
		s.sendWaiting(s.t.Context())
		s.check(s.t.Context())
		time.Sleep(checkAfter)
	}
	return s
}

func (s *side) current(is bool) *side { s.behind = !is; return s }

// peerWarns is the note that comes with the peer's warning.
func (s *side) peerWarns() *side { s.notes[knownNote] = 80; return s }

// peerHadWarned is that note from before any of ours, so it replaces none.
func (s *side) peerHadWarned() *side {
	if _, ours := s.notes[knownNote]; ours {
		return s
	}
	return s.peerWarns()
}

// Bug AC17. Bug ED2. Bug RA2.
func TestMailThatPassesALevelTogetherWithThePeersIsWarnedOf(t *testing.T) {
	for name, c := range map[string]struct {
		story    func(*side)
		warnings int
	}{
		"both sides' mail":               {func(s *side) { s.other(70).ours(7).other(7) }, 1},
		"not enough":                     {func(s *side) { s.other(70).ours(4).other(4) }, 0},
		"ours was enough":                {func(s *side) { s.other(75).ours(7).other(2) }, 1},
		"the peer's was enough":          {func(s *side) { s.other(70).ours(2).other(18).peerWarns() }, 0},
		"the peer's between two of ours": {func(s *side) { s.other(77).ours(2).other(2).ours(2) }, 1},
		"apart":                          {func(s *side) { s.current(false).other(70).ours(7).rest().other(7).rest().current(true) }, 1},
		"apart, with a restart":          {func(s *side) { s.current(false).other(70).ours(7).rest().start().other(7).current(true) }, 1},
		"a rebuild brings back the old":  {func(s *side) { s.current(false).peerWarns().other(2).rest().other(85).rest().current(true) }, 0},
		"an old disk takes mail":         {func(s *side) { s.current(false).ours(1).rest().other(85).peerHadWarned().current(true) }, 0},
		"full before there were notes":   {func(s *side) { s.other(85).rest().ours(1).rest().other(1) }, 0},
		"emptied, and filled again":      {func(s *side) { s.ours(85).rest().other(-15).rest().ours(7).other(7) }, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := (&side{t: t, notes: map[string]int{}}).start()
			if c.story(s); s.rest().warnings != c.warnings {
				t.Errorf("%s: there are %d warnings, want %d", name, s.warnings, c.warnings)
			}
		})
	}
}
