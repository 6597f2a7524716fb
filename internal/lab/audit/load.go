package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	// hangPatience is how long a client waits for a server that says nothing.
	hangPatience = 5 * time.Second
	// mtaPatience is how long a message is tried again.
	mtaPatience = time.Minute
	// mtaConnections leaves room beside the deliveries that wait for a dead host.
	mtaConnections = 256
	fillers        = 48
)

// A Route says where a user's mail and sessions go. A front.Router is one.
type Route interface {
	LMTP(user string) ([2]string, error)
	IMAP(user string) (string, error)
}

// Direct is the Route of clients that can reach only one server.
type Direct struct{ LMTPAddress, IMAPAddress string }

// LMTP implements Route.
func (d Direct) LMTP(string) ([2]string, error) { return [2]string{d.LMTPAddress, d.LMTPAddress}, nil }

// IMAP implements Route.
func (d Direct) IMAP(string) (string, error) { return d.IMAPAddress, nil }

// Traffic is one pair's. A few of its accounts get most of it.
type Traffic struct {
	Rate     float64 // deliveries a second
	Sessions int
	Pause    time.Duration // on average, between one action of a session and the next
}

// A Sample is how long one thing took. A delivery counts from when it was due.
type Sample struct {
	Began int64 // in microseconds since 1970
	Took  time.Duration
}

// A Mishap is a kind of Incident.
type Mishap string

// The mishaps.
const (
	Refused  Mishap = "refused"  // one side answered a delivery with an error
	Deferred Mishap = "deferred" // neither side took a delivery, so an MTA would have queued it
	Failed   Mishap = "failed"   // an IMAP command got an error, or no answer
)

// An Incident is something that went wrong for a client.
type Incident struct {
	Sample
	Kind         Mishap
	Server, What string
	Connected    time.Time // for a session: when it asked for its server
}

// A Record is what one pair's clients have met. Read its fields once the load has ended.
type Record struct {
	Acks, Commands []Sample
	Incidents      []Incident

	mu      sync.Mutex
	changes atomic.Int64
}

// Changes counts the flags and deletions that have been acknowledged so far.
func (r *Record) Changes() int64 { return r.changes.Load() }

func since(began time.Time) Sample { return Sample{began.UnixMicro(), time.Since(began)} }

func add[T any](r *Record, to *[]T, one T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*to = append(*to, one)
}

func (b *Book) picker() func() *Account {
	accounts := mail.NewZipf(len(b.Accounts))
	return func() *Account { return &b.Accounts[accounts.Pick(rand.New(rand.NewPCG(rand.Uint64(), 0)))] }
}

// Fill delivers so many bytes of mail, as fast as the pair takes them.
func (b *Book) Fill(ctx context.Context, route Route, bytes int64) error {
	sender, pick := load.NewSender([2]string{}, fillers, mtaPatience), b.picker()
	defer sender.HangUp()
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(fillers)
	for bytes > 0 && ctx.Err() == nil {
		a := pick()
		index, message := b.compose(a)
		bytes -= int64(len(message))
		all.Go(func() error {
			_, err := sender.DeliverVia(ctx, route.LMTP, a.Name, func() []byte { return message })
			if err == nil {
				b.note(a, index, delivered)
			}
			return err
		})
	}
	return all.Wait()
}

// Load runs clients until ctx ends, and waits for them. They carry on through every failure, as real ones would.
func (b *Book) Load(ctx context.Context, route Route, t Traffic, r *Record) {
	var clients sync.WaitGroup
	defer clients.Wait()
	pick := b.picker()
	for range t.Sessions {
		clients.Go(func() {
			for load.Sleep(ctx, rand.N(2*t.Pause)) == nil {
				(&session{book: b, account: pick(), record: r}).run(ctx, route, t.Pause)
			}
		})
	}
	sender := load.NewSender([2]string{}, mtaConnections, mtaPatience)
	defer sender.HangUp()
	sender.HangPatience, sender.Redial = hangPatience, true
	sender.Tried = func(address, _ string, began time.Time, err error) {
		if _, answered := errors.AsType[client.Reply](err); answered {
			add(r, &r.Incidents, Incident{Sample: since(began), Kind: Refused, Server: address, What: err.Error()})
		}
	}
	_ = load.Sleep(ctx, rand.N(time.Duration(float64(time.Second)/max(t.Rate, 1)))) // or all pairs would get their mail in step
	_ = load.Pace(ctx, t.Rate, func(due time.Time) error {
		a, rounds := pick(), 0
		index, message := b.compose(a)
		server, err := sender.DeliverVia(ctx, func(to string) ([2]string, error) {
			rounds++
			return route.LMTP(to)
		}, a.Name, func() []byte { return message })
		if err == nil {
			b.note(a, index, delivered)
		}
		if rounds == 0 { // the load had ended
			return nil
		}
		add(r, &r.Acks, since(due))
		if rounds > 1 || err != nil {
			add(r, &r.Incidents, Incident{Sample: since(due), Kind: Deferred, Server: server, What: "mail for " + a.Name})
		}
		return nil
	})
}
