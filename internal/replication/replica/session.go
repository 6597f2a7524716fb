package replica

import (
	"context"
	"errors"
	"sync"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// Session is one client's use of an account. Package mailstore makes a backend.Account of it.
// The commands that take turns with the peer, or need its bodies, are its own methods (commands.go).
type Session struct {
	a       *account
	guest   *mailbox.Guest    // nil for the owner
	command *protocol.Command // nil unless one has begun
	changed chan struct{}
	closed  sync.Once
}

// OpenSession opens an account for its owner or, unless that is nil, for a guest.
func (r Inside) OpenSession(name string, guest *mailbox.Guest) *Session {
	h := &Session{a: r.acquire(name), guest: guest, changed: make(chan struct{}, 1)}
	r.side.Interests.Opened(name)
	h.a.mu.Lock()
	defer h.a.mu.Unlock()
	if h.a.watchers == nil {
		h.a.watchers = map[*Session]struct{}{}
	}
	h.a.watchers[h] = struct{}{}
	return h
}

// Close implements backend.Account.
func (h *Session) Close() {
	h.closed.Do(func() {
		h.a.mu.Lock()
		delete(h.a.watchers, h)
		h.a.mu.Unlock()
		h.a.r.side.Interests.Closed(h.a.name)
		h.a.release()
	})
}

// Changed implements backend.Account.
func (h *Session) Changed() <-chan struct{} { return h.changed }

func (h *Session) notify() {
	select {
	case h.changed <- struct{}{}:
	default:
	}
}

// Begin implements backend.Account.
func (h *Session) Begin() { h.command = new(protocol.Command) }

// End implements backend.Account.
func (h *Session) End() { h.command = nil }

func (h *Session) call(ctx context.Context) *call {
	c := h.a.call(ctx, h.command)
	c.guest = h.guest
	return c
}

// Look runs look on views that may be shown. It may run it more than once.
func (h *Session) Look(ctx context.Context, look func() error) error {
	return h.call(ctx).read(look)
}

// Sees is protocol.Command.Sees, for the work of a Look.
func (h *Session) Sees(f *ledger.Folder, newest mailbox.ModSeq) {
	if h.command != nil {
		h.command.Sees(f, newest)
	}
}

// Write runs change, and then look on views that reflect it.
func (h *Session) Write(ctx context.Context, change, look func() error) error {
	c, err := h.change(ctx, change)
	if err != nil {
		return err
	}
	return c.read(look)
}

// notYet is what a change returns to be run again, once it reports false. It is called in steps.
type notYet func() bool

func (notYet) Error() string { return "the peer may be moving the same messages" }

// sitOut waits until the change may be worth another try.
func (c *call) sitOut(waiting notYet) error {
	var seen *state
	var over *signal
	if _, err := c.step(func(s *state) { seen, over = s, c.when(func() bool { return !waiting() }) }); err != nil {
		return err
	}
	return c.await(c.ctx, seen, over)
}

// change is the first half of Write. It fetches any bodies that the change needs, and waits for its turn.
func (h *Session) change(ctx context.Context, change func() error) (*call, error) {
	for c := h.call(ctx); ; {
		_, err := c.change(protocol.ToChange, change)
		if waiting, ok := errors.AsType[notYet](err); ok {
			if err := c.sitOut(waiting); err != nil {
				return nil, err
			}
			continue
		}
		lacking, ok := errors.AsType[merge.Bodiless](err)
		if !ok {
			return c, err
		}
		if err := h.obtainForChange(ctx, lacking); err != nil {
			return nil, err
		}
	}
}

// WriteIn is Write for a change to a selected folder, which needs no look.
func (h *Session) WriteIn(ctx context.Context, ref backend.Ref, command func() error) error {
	c, err := h.change(ctx, command)
	if err == nil {
		_, err = c.finish(c.changedIn(ref))
	}
	return err
}

// Place runs a command that puts messages in a folder, and finds the numbers that they get.
func (h *Session) Place(ctx context.Context, command func() (mailbox.FolderID, []merge.Sent, error), brought ...mailbox.ContentID) (p backend.Placed, err error) {
	var folder mailbox.FolderID
	var sent []merge.Sent
	c, err := h.change(ctx, func() (err error) {
		folder, sent, err = command()
		return err
	})
	if err != nil {
		return p, err
	}
	c.brought, c.copies = brought, len(brought) == 0
	return c.finish(c.landed(folder, sent))
}

// Name is the account's.
func (h *Session) Name() string { return h.a.name }

// IsGuest reports whether the client is not the account's owner.
func (h *Session) IsGuest() bool { return h.guest != nil }

// Rules may be used only in the functions that Look, Write, WriteIn and Place run.
func (h *Session) Rules() *merge.Account { return h.a.rules }

// sessionOf finds the session in the account that a command takes mail to.
func sessionOf(a backend.Account) *Session { return a.(interface{ session() *Session }).session() }

func (h *Session) session() *Session { return h }

// ReadRules is a Session's Look, for a client that has none.
func (r Inside) ReadRules(ctx context.Context, name string, look func(*merge.Account) error) error {
	a := r.acquire(name)
	defer a.release()
	return a.call(ctx, nil).read(func() error { return look(a.rules) })
}

// WriteRules is likewise its Write, for a rule that needs no bodies.
func (r Inside) WriteRules(ctx context.Context, name string, change func(*merge.Account) error) error {
	return r.change(ctx, name, false, change)
}
