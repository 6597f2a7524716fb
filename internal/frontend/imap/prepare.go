package imap

import (
	"errors"
	"io"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/mail/message"
)

// A command that reads many messages has its answers prepared a group at a time, side by side. That is only
// a short cut. The session itself reads any message that is left out, and so meets any error or damage.
const (
	groupSize       = 32
	fewestToPrepare = 4
	groupsAhead     = 8
	groupMemory     = 256 << 10
	preparedMemory  = 64 << 20 // of all sessions
)

var errNoRoom = errors.New("the answers are too long to hold")

// workshop is what all sessions share to prepare answers. None ever waits for it.
type workshop struct {
	memory *semaphore.Weighted
	hands  *semaphore.Weighted // goroutines besides the sessions' own; they never wait for a client or the peer
}

func newWorkshop() workshop {
	return workshop{semaphore.NewWeighted(preparedMemory), semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0) / 2))}
}

// answerer writes what a command wants to know of a message. Several goroutines call it at once.
type answerer func(*wire.Writer, mailbox.Entry, *message.Message) error

// preparing is the answers for a list of entries.
type preparing struct {
	s      *session
	answer answerer
	closed atomic.Bool

	rest   []mailbox.Entry // in no group yet
	groups []*group        // the first is being taken
	todo   chan *group     // those of them that nobody has begun
}

type group struct {
	entries []mailbox.Entry
	answers [][]byte // for each entry; nil if it was left out
	taken   int
	held    int64 // of the workshop's memory
	done    chan struct{}
}

// prepare returns the answers for some entries. The caller closes it.
func (s *session) prepare(entries []mailbox.Entry, answer answerer) *preparing {
	p := &preparing{s: s, answer: answer}
	if len(entries) >= fewestToPrepare {
		p.rest, p.todo = entries, make(chan *group, groupsAhead)
	}
	return p
}

// next returns the next entry's answer, or nil if there is none.
func (p *preparing) next() []byte {
	if len(p.groups) > 0 && p.groups[0].taken == len(p.groups[0].entries) {
		p.drop()
	}
	if len(p.groups) == 0 && len(p.rest) == 0 {
		return nil
	}
	if len(p.groups) == 0 || p.groups[0].taken == 0 {
		p.handOut()
		p.await(p.groups[0])
	}
	g := p.groups[0]
	g.taken++
	return g.answers[g.taken-1]
}

// handOut adds groups, and sets whatever hands are free to work on them.
func (p *preparing) handOut() {
	for len(p.groups) < groupsAhead && len(p.rest) > 0 {
		n := min(groupSize, len(p.rest))
		g := &group{entries: p.rest[:n], answers: make([][]byte, n), done: make(chan struct{})}
		p.rest, p.groups = p.rest[n:], append(p.groups, g)
		p.todo <- g
	}
	hands := p.s.srv.workshop.hands
	for n := len(p.todo); n > 1 && hands.TryAcquire(1); n-- {
		turn := p.s.turn.Account().Turn()
		go func() {
			defer hands.Release(1)
			p.lendHand(turn)
		}()
	}
}

// lendHand fills groups for as long as that keeps nobody else from a core.
func (p *preparing) lendHand(turn *fairness.Turn) {
	defer turn.Rest()
	pace := func() error {
		if p.abandoned() || !turn.TryWork() {
			return errNoTurn
		}
		return nil
	}
	for pace() == nil && p.fillOne(turn, pace) {
	}
}

// await has the session work too, until a group is done.
func (p *preparing) await(g *group) {
	s := p.s
	for {
		select {
		case <-g.done:
			return
		default:
		}
		if len(p.todo) > 0 {
			if s.parsingMessages(func() error { p.fillOne(s.turn.Turn, s.pace); return nil }) != nil {
				p.fillOne(nil, nil) // the session is over, so this only gives the group up
			}
			continue
		}
		s.turn.Rest()
		select {
		case <-g.done:
		case <-time.After(checkEvery):
			_ = s.checkClient() // the hands notice an abort
		}
	}
}

func (p *preparing) fillOne(turn *fairness.Turn, pace func() error) bool {
	select {
	case g := <-p.todo:
		p.fill(g, turn, pace)
		return true
	default:
		return false
	}
}

// fill prepares a group's answers, up to the first that fails or doesn't fit.
func (p *preparing) fill(g *group, turn *fairness.Turn, pace func() error) {
	defer close(g.done)
	memory := p.s.srv.workshop.memory
	if p.abandoned() || !memory.TryAcquire(groupMemory) {
		return
	}
	defer func() {
		_ = recover() // the session will meet the same bug, and report it
		memory.Release(groupMemory - g.held)
	}()
	out := &boundedText{room: groupMemory}
	w := wire.NewWriter(out, &p.s.srv.buffers)
	turn.BeginIO()
	p.s.account.Skim(g.entries, func(i int, body io.ReaderAt) bool {
		defer turn.BeginIO()
		out.text = []byte{}
		e := g.entries[i]
		if p.abandoned() || pace() != nil || p.answer(w, e, message.New(pacedBody{body, turn, pace}, e.Size)) != nil || w.Flush() != nil {
			return false
		}
		g.answers[i] = out.text
		g.held += int64(len(out.text))
		return true
	})
}

func (p *preparing) abandoned() bool { return p.closed.Load() || p.s.ctx.Err() != nil }

func (p *preparing) drop() {
	p.await(p.groups[0])
	p.s.srv.workshop.memory.Release(p.groups[0].held)
	p.groups[0], p.groups = nil, p.groups[1:]
}

func (p *preparing) close() {
	for p.closed.Store(true); len(p.groups) > 0; {
		p.drop()
	}
}

// boundedText takes so many bytes in all.
type boundedText struct {
	text []byte
	room int
}

func (b *boundedText) Write(p []byte) (int, error) {
	if b.room -= len(p); b.room < 0 {
		return 0, errNoRoom
	}
	b.text = append(b.text, p...)
	return len(p), nil
}
