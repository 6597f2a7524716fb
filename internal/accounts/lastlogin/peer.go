package lastlogin

import (
	"context"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	hearEvery = 10 * time.Second
	givingWay = 10 // see hear
	// One answer has at most perAnswer accounts, which is about 30 KB, and looks at no more than perLook.
	perAnswer, perLook = 500, 20_000
)

type peer struct {
	ask   func(context.Context, question) (answer, error)
	heard atomic.Value // the point up to which we have all its news
}

// point is a moment in one process's book.
type point struct{ Run, Serial uint64 }

type question struct {
	Key   string `json:",omitempty"` // if only one account is wanted
	Since point
	From  int // a place among the entries
}

type answer struct {
	Times map[string]Times `json:",omitempty"`
	Now   point
	Next  int // the next question's From; 0 at the end
}

// Connect comes before Hear. It returns what fetches the peer's logins until its context ends. That gives way to mail.
func (b *Book) Connect(r *replica.Replica) (keepHearing func(context.Context)) {
	b.peer.ask = replica.SecretTopic(r, "last logins", b.answer)
	return func(ctx context.Context) {
		b.fill(ctx, r.AwaitLink)
		for sleep.For(ctx, hearEvery) {
			if !r.CatchingUp() {
				_ = b.hear(ctx, "", givingWay) // the next time makes up for it
			}
		}
	}
}

// Unfilled reports whether the book began without its file, as on a new machine, and has yet to get the peer's.
func (b *Book) Unfilled() bool { return b.unfilled.Load() }

// fill doesn't wait for a catch-up to end, as the pair isn't safe without it.
func (b *Book) fill(ctx context.Context, awaitLink func(context.Context) error) {
	for pause := 5 * time.Millisecond; b.Unfilled() && awaitLink(ctx) == nil; pause = min(2*pause, time.Second) {
		if b.hear(ctx, "", givingWay) == nil {
			b.save()
			b.unfilled.Store(false)
		} else if !sleep.For(ctx, pause) {
			return
		}
	}
}

func (b *Book) answer(_ context.Context, q question) (answer, error) {
	if q.Key != "" {
		return answer{Times: map[string]Times{q.Key: b.Get(q.Key)}}, nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	a := answer{Times: map[string]Times{}, Now: point{b.run, b.serial}}
	for i := max(q.From, 0); i < len(b.entries); i++ {
		if len(a.Times) == perAnswer || i-q.From == perLook {
			a.Next = i
			break
		}
		if e := b.entries[i]; q.Since.Run != b.run || e.news > q.Since.Serial {
			a.Times[e.key] = e.times
		}
	}
	return a, nil
}

// Hear fetches what the peer knows of an account or, with "", of all.
func (b *Book) Hear(ctx context.Context, key string) error { return b.hear(ctx, key, 0) }

// hear rests between questions, for so many times as long as each took.
func (b *Book) hear(ctx context.Context, key string, rest int) error {
	q := question{Key: key}
	q.Since, _ = b.peer.heard.Load().(point)
	for first := (point{}); ; {
		began := time.Now()
		a, err := b.peer.ask(ctx, q)
		if err != nil {
			return err
		}
		b.mu.Lock()
		for key, times := range a.Times {
			b.raise(key, times)
		}
		b.mu.Unlock()
		if q.From == 0 {
			first = a.Now
		}
		if a.Next == 0 {
			if key == "" {
				b.peer.heard.Store(first)
			}
			return nil
		}
		q.From = a.Next
		sleep.For(ctx, time.Duration(rest)*time.Since(began))
	}
}
