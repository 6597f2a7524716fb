package replica

import (
	"context"
	"io"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/replication/listed"
	"twinbox.dev/twinbox/internal/storage/fulltext"
)

// RuledOut implements backend.Account.
func (h *Session) RuledOut(ctx context.Context, ref backend.Ref, q backend.Inquiry) *roaring.Bitmap {
	return h.a.r.search.RuledOut(ctx, h.a.name, ref.Folder, q)
}

// SearchStats describes the search indexes.
func (r *Replica) SearchStats() fulltext.Stats { return r.search.Stats() }

func (a *account) tellSearchIndex(e protocol.Events) {
	dropped := a.ledger.TakeDropped() || e.Has(protocol.EventInstalled)
	if dropped || e.Has(protocol.EventChanged) {
		a.r.search.Changed(a.name, a.ledger.Bytes, dropped)
	}
}

// indexedMail implements fulltext.Mail.
type indexedMail struct{ *Replica }

func (m indexedMail) Browse(account string, look func(fulltext.Records)) error {
	return m.Peek(account, func(l *ledger.Ledger) { look(l) })
}

func (m indexedMail) Skim(ids []mailbox.ContentID, visit func(int, io.ReaderAt) bool) {
	m.opts.Bodies.Skim(ids, visit)
}

func (m indexedMail) Crowded() bool { return m.opts.Bodies.NearlyFull() }

// GiveWay leaves indexing a trickle during a catch-up. A rebuild can take days, and erased mail's words must not wait for that.
func (m indexedMail) GiveWay() {
	const longest = 10 * time.Second
	for began := time.Now(); m.CatchingUp() && time.Since(began) < longest; {
		if !m.sleep(m.timing.Glance()) {
			return
		}
	}
	m.opts.Bodies.Throttle().GiveWay()
}

// Listings has the folders that this side's clients list. Tell it of the peer's too.
func (r *Replica) Listings() *listed.Book { return r.listings }
