package move

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// A client waits clientPatience for a freeze to end, and is then told to try again.
const clientPatience = freezeLimit + 300*time.Millisecond

// Gate keeps clients from the accounts that a pair doesn't own, or is handing over. It implements replica.Gate.
type Gate struct{ *directory.Portion }

// Await implements replica.Gate.
func (g Gate) Await(ctx context.Context, account string) error {
	ctx, cancel := context.WithTimeout(ctx, clientPatience)
	defer cancel()
	if g.Thawed(ctx, account) != nil || !g.Open(account) {
		return backend.ErrMoved
	}
	return nil
}

// Forgot implements replica.Gate.
func (g Gate) Forgot(account, seal string) bool {
	a, found := g.WithKey(account)
	return found && a.Pair == g.Pair() && !a.In(directory.Frozen) && !lifts(a, seal)
}

// Find is the portion's, for LMTP: it also has the accounts whose mail we forward. It implements auth.Source.
func (s *Server) Find(name string) (auth.Record, error) {
	if err := s.Portion.AwaitNews(name); err != nil {
		return auth.Record{}, err
	}
	// One look, as the owner may change between two.
	if a, found := s.Portion.WithAddress(name); found && (a.Pair == s.Pair || a.Move != nil && a.Move.From == s.Pair) {
		return a.Record().At(name), nil
	}
	return s.Portion.Find(name)
}

// Claims implements auth.Claimer.
func (s *Server) Claims(address string) (bool, error) { return s.Portion.Claims(address) }

// Store returns the replica for LMTP. A delivery that meets a freeze waits for it, and then follows
// the account: if it were deferred, the MTA would keep it for minutes.
func (s *Server) Store() backend.Store { return forwarder{s.Mail, s} }

type forwarder struct {
	backend.Store
	s *Server
}

type forwarded struct {
	Account, Detail, Alias, Sender, Recipient string
	Quota                                     mailbox.Quota
	IgnoreDetail                              bool
}

func (f forwarder) Deliver(ctx context.Context, d backend.Delivery) error {
	err := f.s.deliver(ctx, d)
	if !errors.Is(err, backend.ErrMoved) {
		return err
	}
	a, found := f.s.Portion.WithKey(d.Account)
	if !found || a.Pair == f.s.Pair {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*clientPatience)
	defer cancel()
	owners, err := f.s.reach(ctx, a.Pair, a.Key())
	if err != nil {
		return err
	}
	// Our own side first: that is where the MTA's users will look, if the new pair is apart.
	if mailbox.Home(a.Key()) != f.s.Side {
		slices.Reverse(owners[:])
	}
	// The delivery keeps its identity, so trying twice makes one message.
	for _, owner := range owners {
		err = owner.Call(ctx, "move/deliver", func(w *transfer.Writer) error {
			if err := w.Record(forwarded{d.Account, d.Detail, d.Alias, d.Sender, d.Recipient, d.Quota, d.IgnoreDetail}); err != nil {
				return err
			}
			return transfer.SendBody(ctx, f.s.Replica, w, d.Body.Content(), d.Body.Size())
		}, func(r transfer.Reader) error { return r.Read(nil, nil) })
		if err == nil {
			break
		}
	}
	return err
}

func (s *Server) deliver(ctx context.Context, d backend.Delivery) error {
	for {
		if !s.Portion.Open(d.Account) {
			if err := (Gate{s.Portion}).Await(ctx, d.Account); err != nil {
				return err
			}
		}
		if err := s.Replica.Deliver(ctx, d); !errors.Is(err, backend.ErrMoved) {
			return err
		}
	}
}

func (s *Server) serveDeliver(ctx context.Context, r transfer.Reader, _ *transfer.Writer) error {
	var f forwarded
	var body backend.Body
	// The MTA was routed before the owner changed, by this move or by one the other way just before it.
	inMove := func() error {
		if a, _ := s.Portion.WithKey(f.Account); a.Move != nil {
			return s.calledBy(ctx, f.Account, a.Move.From, a.Move.To)
		}
		return errNoMove
	}
	err := r.Checked(inMove).Read(&f, func(_ string, _ int64, content io.Reader) (err error) {
		if body != nil {
			return errors.New("a delivery has one body")
		}
		body, err = s.Replica.Receive(ctx, content)
		return err
	})
	if body == nil {
		return errors.Join(err, io.ErrUnexpectedEOF)
	}
	defer body.Release()
	if err != nil {
		return err
	}
	return s.deliver(ctx, backend.Delivery{Account: f.Account, Detail: f.Detail, Alias: f.Alias, Sender: f.Sender, Recipient: f.Recipient, Quota: f.Quota, IgnoreDetail: f.IgnoreDetail, Body: body})
}
