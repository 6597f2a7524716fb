package lastlogin

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	hearEvery = 10 * time.Second
	// One answer has at most perAnswer accounts, which is about 30 KB, and looks at no more than perLook.
	perAnswer, perLook = 500, 20_000
)

type peer struct {
	ask      func(context.Context, question) (answer, error)
	download replica.Downloader // of all the answers to a question, one after another
	heard    atomic.Value       // the point up to which we have all its news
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
	b.peer.download = replica.DownloadTopic(r, "all last logins", answerAll(b.answer))
	return func(ctx context.Context) {
		b.fill(ctx, r.AwaitLink)
		for sleep.For(ctx, hearEvery) {
			if !r.CatchingUp() {
				_ = b.Hear(ctx, "") // the next time makes up for it
			}
		}
	}
}

// Unfilled reports whether the book began without its file, as on a new machine, and has yet to get the peer's.
func (b *Book) Unfilled() bool { return b.unfilled.Load() }

// fill doesn't wait for a catch-up to end, as the pair isn't safe without it.
func (b *Book) fill(ctx context.Context, awaitLink func(context.Context) error) {
	for pause := 5 * time.Millisecond; b.Unfilled() && awaitLink(ctx) == nil; pause = min(2*pause, time.Second) {
		if b.Hear(ctx, "") == nil {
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

// eachAnswer visits the answers to a question, and to those that follow from it.
func eachAnswer(ctx context.Context, ask func(context.Context, question) (answer, error), q question, visit func(answer) error) error {
	for {
		a, err := ask(ctx, q)
		if err == nil {
			err = visit(a)
		}
		if err != nil || a.Next == 0 {
			return err
		}
		q.From = a.Next
	}
}

// answerAll returns what sends each of those as a part.
func answerAll(ask func(context.Context, question) (answer, error)) func(context.Context, []byte, func([]byte) error) error {
	return func(ctx context.Context, request []byte, send func([]byte) error) error {
		var q question
		if err := json.Unmarshal(request, &q); err != nil {
			return err
		}
		return eachAnswer(ctx, ask, q, func(a answer) error {
			part, _ := json.Marshal(a) // it holds nothing that could be refused
			return send(part)
		})
	}
}

// Hear fetches what the peer knows of an account or, with "", of all.
func (b *Book) Hear(ctx context.Context, key string) error {
	q := question{Key: key}
	q.Since, _ = b.peer.heard.Load().(point)
	var first *point
	err := b.peer.each(ctx, q, func(a answer) error {
		b.mu.Lock()
		defer b.mu.Unlock()
		for key, times := range a.Times {
			b.raise(key, times)
		}
		if first == nil {
			first = &a.Now
		}
		return nil
	})
	if err == nil && key == "" && first != nil {
		b.peer.heard.Store(*first)
	}
	return err
}

// each is the peer's eachAnswer. Somebody waits for a single account, so that is not paced.
func (p *peer) each(ctx context.Context, q question, visit func(answer) error) error {
	if q.Key != "" {
		return eachAnswer(ctx, p.ask, q, visit)
	}
	request, _ := json.Marshal(q) // it holds nothing that could be refused
	return p.download(ctx, request, func(part []byte) error {
		var a answer
		if err := json.Unmarshal(part, &a); err != nil {
			return err
		}
		return visit(a)
	})
}
