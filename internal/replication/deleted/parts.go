package deleted

import (
	"context"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/store"
)

// One request asks for the bins of many accounts, and the peer sends them one after another, in parts.

// binsWanted has each account's name, and where to begin.
type binsWanted struct{ bins []binRequest }

func (w *binsWanted) Code(c *codec.Coder) { codec.List(c, 1, &w.bins) }

func (w *binsWanted) decode(request []byte) error {
	if codec.Decode(request, w) != nil || slices.ContainsFunc(w.bins, func(q binRequest) bool { return strings.ContainsRune(q.account, 0) }) {
		return codec.ErrMalformed
	}
	return nil
}

func (w *binsWanted) names() []string {
	names := make([]string, len(w.bins))
	for i, q := range w.bins {
		names[i] = q.account
	}
	return names
}

// binPart is the next messages of some of those accounts, in order. It leaves out an account that has none.
type binPart struct {
	pages []binPage
	done  int // so many of the accounts have no more
}

func (p *binPart) Code(c *codec.Coder) {
	codec.List(c, 1, &p.pages)
	codec.Int(c, 2, &p.done)
}

type binPage struct {
	index    int // of the account, in the request
	messages []ledger.Binned
}

func (p *binPage) Code(c *codec.Coder) {
	codec.Int(c, 1, &p.index)
	codec.List(c, 2, &p.messages)
}

// follows reports whether a part can come once so many accounts of a request are done.
func (p *binPart) follows(done, accounts int) bool {
	next := done
	for _, page := range p.pages {
		if page.index < next || page.index > p.done || page.index >= accounts || len(page.messages) == 0 {
			return false
		}
		next = page.index + 1
	}
	return done <= p.done && p.done <= accounts
}

// accountsPerPart keeps the asking side at work while a run of empty bins is read.
const accountsPerPart = 256

// eachPart visits this side's messages, in parts for which up to binStep of them have been read. It advances the requests.
func (b *Bins) eachPart(l *replica.Link, wanted []binRequest, visit func(binPart) error) error {
	names := (&binsWanted{wanted}).names()
	for done := 0; done < len(wanted); {
		part, room := binPart{done: done}, binStep
		err := l.PeekEach(names[done:min(done+accountsPerPart, len(names))], func(i int, account *ledger.Ledger) bool {
			page := binPage{index: done + i}
			page.messages, room = b.read(account, &wanted[done+i], room)
			if len(page.messages) > 0 {
				part.pages = append(part.pages, page)
			}
			if room > 0 {
				part.done++
			}
			return room > 0
		})
		if err == nil && (len(part.pages) > 0 || part.done > done) {
			err = visit(part)
		}
		if err != nil {
			return err
		}
		done = part.done
	}
	return nil
}

// sendParts answers eachPeerPart.
func (b *Bins) sendParts(_ context.Context, request []byte, send func([]byte) error) error {
	if !b.engine.Enlist() {
		return store.ErrClosed
	}
	defer b.engine.Done()
	var wanted binsWanted
	if err := wanted.decode(request); err != nil {
		return err
	}
	l := b.engine.Standing().Link
	if l == nil {
		return replica.ErrApart
	}
	return b.eachPart(l, wanted.bins, func(part binPart) error { return send(codec.Append(nil, &part)) })
}

// eachPeerPart is the peer's eachPart.
func (b *Bins) eachPeerPart(l *replica.Link, wanted []binRequest, visit func(binPart) error) error {
	done := 0
	err := b.peerParts(l.Context(), codec.Append(nil, &binsWanted{wanted}), func(data []byte) error {
		var part binPart
		if codec.Decode(data, &part) != nil || !part.follows(done, len(wanted)) {
			return codec.ErrMalformed
		}
		done = part.done
		return visit(part)
	})
	if err == nil && done < len(wanted) {
		return codec.ErrMalformed
	}
	return err
}
