package imap

import (
	"context"
	"errors"
	"io"
	"syscall"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// How a session keeps to its account's allowance of the server. A loop that may run long calls pace,
// and whatever may be large is loaded with hold. Claims are taken in the order of allotment's fields.
const (
	// checkEvery is how often a long command makes sure that its client is still there.
	checkEvery = 200 * time.Millisecond

	// What a session may use without a claim.
	freeMemory  = 64 << 10
	freeCommand = 16 << 10
	// wordyInput is more than it takes to log in, even with a token. Only one in wordyOneIn of the strangers that are allowed may send that.
	wordyInput, wordyOneIn = 8 << 10, 20

	entryMemory = 200 // about, without keywords
)

// allotment is what a session has of its account's allowance.
type allotment struct {
	turn     fairness.Seat
	newcomer fairness.Newcomer

	longCommand, memory, parsing fairness.Claim // a stranger's have no limit, or a few could hold up the rest

	holdingRows bool      // the command can't wait for memory, as it can't drop what it has
	checkAt     time.Time // zero if the work must go on without the client
	midResponse bool      // no line may be written now
	idling      bool      // another goroutine reads the input
}

// joinAllowance makes the session's work count against an account.
func (s *session) joinAllowance(key string) {
	s.turn.Join(key)
	s.newcomer = s.srv.rush.Join(key)
	a := s.turn.Account()
	s.longCommand, s.memory, s.parsing = a.LongCommand(), a.Memory(), a.Parsing()
	s.conn.ahead.claim = a.Input()
}

func (s *session) leaveAllowance() {
	s.longCommand.Release()
	s.parsing.Release()
	s.conn.ahead.claim.Release()
	s.rest()
	s.turn.Leave()
}

// rest gives back the turn and the memory, before a wait for the client or for news.
func (s *session) rest() {
	s.turn.Rest()
	s.newcomer.End()
	s.memory.Release()
}

// beginClientIO comes before a read or a write, which a slow client can drag out.
func (s *session) beginClientIO() {
	s.turn.BeginIO()
	s.newcomer.End()
}

// work waits for the session's turn. A stranger who is turned away leaves the queue at once, which bounds that.
func (s *session) work() error {
	if s.account == nil {
		return s.turn.Work(s.ending)
	}
	return s.turn.Work(s.ctx)
}

// pace is work that also fails once the client has gone.
func (s *session) pace() error {
	if err := s.work(); err != nil {
		return err
	}
	return s.checkClient()
}

// checkClient aborts the session if nobody is left to read the answer.
func (s *session) checkClient() error {
	if s.checkAt.IsZero() || time.Until(s.checkAt) > 0 {
		return nil
	}
	s.checkAt = time.Now().Add(checkEvery)
	switch presence := listen.PresenceOf(s.conn.raw); {
	case presence == listen.Gone:
		s.abort()
	case presence == listen.Silent && !s.midResponse:
		s.probeClient()
	}
	return s.ctx.Err()
}

// hasHungUp reports whether a read has failed because the client has closed the connection.
func hasHungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
}

// probeClient finds out by writing, which a closed socket answers with a reset.
func (s *session) probeClient() {
	s.out.Linef("* OK Still working")
	if s.out.Flush() != nil || listen.PresenceOf(s.conn.raw) == listen.Gone {
		s.abort()
	}
}

// watchingClient runs a call that may wait for long, and that uses nothing of the session's but its context.
func (s *session) watchingClient(call func()) {
	s.rest()
	done, watched := make(chan struct{}), make(chan struct{})
	watcher := time.AfterFunc(checkEvery, func() {
		defer close(watched)
		for s.checkClient() == nil {
			s.turn.Rest()
			select {
			case <-done:
				return
			case <-time.After(2 * checkEvery):
			}
		}
	})
	defer func() {
		if close(done); !watcher.Stop() {
			<-watched
		}
	}()
	call()
}

// claim raises a claim, and waits for that if it must.
func (s *session) claim(c *fairness.Claim, n int64) error {
	if !c.Try(n) {
		if c == &s.memory && s.holdingRows {
			return errShortOfMemory
		}
		s.turn.Rest()
		if err := c.Await(s.ctx, n); err != nil {
			return err
		}
	}
	return s.pace()
}

// hold returns what load does, once the command has a claim on the memory for it. A session
// that has to wait for that drops the result meanwhile, so any number of them can wait.
func hold[T any](s *session, load func() (T, error), memory func(T) int64) (none T, _ error) {
	for err := s.pace(); ; {
		if err != nil {
			return none, err
		}
		loaded, loadErr := load()
		if loadErr != nil {
			return none, loadErr
		}
		n := memory(loaded)
		if n <= freeMemory || s.memory.Try(n) {
			return loaded, s.pace()
		}
		err = s.claim(&s.memory, n)
	}
}

func memoryOf(entries []mailbox.Entry) (n int64) {
	for _, e := range entries {
		n += entryMemory + mailbox.KeywordBytes(e.Flags...)
	}
	return n
}

// entries is backend.Account's Entries, within the allowance.
func (s *session) entries(f backend.Ref, uids []mailbox.UID) ([]mailbox.Entry, error) {
	return hold(s, func() ([]mailbox.Entry, error) { return s.account.Entries(s.ctx, f, uids) }, memoryOf)
}

// changes is its Changes.
func (s *session) changes(ctx context.Context, f backend.Ref, since mailbox.ModSeq) (backend.Changes, error) {
	return hold(s, func() (backend.Changes, error) { return s.account.Changes(ctx, f, since, batchSize) },
		func(c backend.Changes) int64 {
			n := memoryOf(c.Entries) + 16*int64(len(c.Vanished))
			if c.Unread != nil {
				n += batchSize*entryMemory + 2*int64(c.Unread.GetSizeInBytes())
			}
			return n
		})
}

// input is the client's bytes.
type input struct{ *session }

func (s input) Read(p []byte) (int, error) {
	if s.idling {
		return s.conn.Read(p)
	}
	if s.in.Size() <= freeCommand {
		s.longCommand.Release()
	} else if !s.longCommand.Try(1) {
		s.turn.Rest()
		if err := s.longCommand.Await(s.ending, 1); err != nil {
			return 0, err
		}
		s.probeClient() // if it has left meanwhile, its goodbye is behind the rest of the command
	}
	s.beginClientIO()
	n, err := s.conn.Read(p)
	if all := s.turn.Heard(n); s.account == nil && all > wordyInput && all-n <= wordyInput {
		s.joinStrangers(s.srv.wordy)
	}
	if err == nil {
		err = s.work()
	}
	return n, err
}

// output is the way to the client.
type output struct{ *session }

func (s output) Write(p []byte) (int, error) {
	if s.dismissed.Load() {
		if s.parting += len(p); s.parting > partingBytes {
			s.abort()
			return 0, context.Canceled
		}
	}
	s.beginClientIO()
	n, err := s.conn.Write(p)
	if err != nil {
		s.abort() // or the command would go on making an answer for nobody
	} else if s.work() != nil && !s.dismissed.Load() {
		err = s.ctx.Err() // whoever is turned away has yet to hear why
	}
	return n, err
}

var errNoTurn = errors.New("the cores are wanted for other work")

// pacedBody paces whoever reads a message, however long that is.
type pacedBody struct {
	io.ReaderAt
	turn *fairness.Turn
	pace func() error
}

func (b pacedBody) ReadAt(p []byte, offset int64) (int, error) {
	b.turn.BeginIO()
	n, err := b.ReaderAt.ReadAt(p, offset)
	if stop := b.pace(); stop != nil {
		return 0, stop
	}
	return n, err
}

// open opens a message for the session's own goroutine.
func (s *session) open(o *opener, e mailbox.Entry, upcoming []mailbox.Entry) (backend.Reader, error) {
	s.turn.BeginIO()
	body, err := o.open(s, e, upcoming)
	if err != nil {
		return nil, err
	}
	return struct {
		pacedBody
		io.Closer
	}{pacedBody{body, s.turn.Turn, s.pace}, body}, nil
}

// parsingMessages runs work that parses messages, and never waits for the client. That can take megabytes for each.
func (s *session) parsingMessages(work func() error) error {
	defer s.parsing.Release()
	if err := s.claim(&s.parsing, 1); err != nil {
		return err
	}
	return work()
}
