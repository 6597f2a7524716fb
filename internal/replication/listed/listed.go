// Package listed remembers which folders clients list, on either side, so that both make those folders' summaries ahead of need.
// It is all in memory, and to forget any of it costs only time. See journal/summaries-ahead.md.
package listed

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

const (
	// Least is how many messages at once make a listing. A client that asks for fewer is reading its new mail, and won't ask again.
	Least = 8

	mostNews     = 1 << 18 // a folder is forgotten with the last news of it
	newsAtOnce   = 64      // so that a narrow link doesn't notice
	mostFollowed = 8       // of an account's folders besides INBOX, as each of its changes has them all looked at
)

// A Folder is one of an account's.
type Folder struct {
	Account string
	ID      mailbox.FolderID
}

// A Listing says what clients want of a folder: each of some kinds of summary, from a UID upwards. From is never changed.
type Listing struct {
	Folder
	From map[backend.SummaryKind]mailbox.UID
}

type record struct {
	Listing
	news uint64      // the number of the last about it
	next mailbox.UID // the summaries below it have been made
	due  bool
}

// A Book has the listings. It is safe for concurrent use.
type Book struct {
	id       uint64
	followed sync.Map // account -> []*record, the last listed first; it changes under mu

	mu      sync.Mutex
	records map[Folder]*record
	due     []*record
	wake    chan struct{} // has a token once something is due
	news    []*record
	dropped uint64        // how much news came before those
	newer   chan struct{} // is closed by the next news
}

// NewBook returns an empty one.
func NewBook() *Book {
	return &Book{id: rand.Uint64(), records: map[Folder]*record{}, wake: make(chan struct{}, 1), newer: make(chan struct{})}
}

// Note says that a client has listed a folder, from a UID upwards.
func (b *Book) Note(f Folder, kind backend.SummaryKind, from mailbox.UID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.records[f]
	if r == nil {
		r = &record{Listing: Listing{f, map[backend.SummaryKind]mailbox.UID{}}, next: from}
		b.records[f] = r
	}
	b.follow(r)
	known, wanted := r.From[kind]
	if wanted && known <= from {
		return
	}
	r.From = maps.Clone(r.From)
	r.From[kind], r.next = from, min(r.next, from)
	b.makeDue(r)
	b.announce(r)
}

func (b *Book) followedBy(account string) []*record {
	found, _ := b.followed.Load(account)
	records, _ := found.([]*record)
	return records
}

func (b *Book) follow(r *record) {
	others := b.followedBy(r.Account)
	if len(others) > 0 && others[0] == r {
		return
	}
	followed := []*record{r}
	for _, other := range others {
		if other != r && (len(followed) < mostFollowed || other.ID == mailbox.InboxID) {
			followed = append(followed, other)
		}
	}
	b.followed.Store(r.Account, followed)
}

func (b *Book) announce(r *record) {
	b.news = append(b.news, r)
	r.news = b.dropped + uint64(len(b.news))
	close(b.newer)
	b.newer = make(chan struct{})
	if len(b.news) <= mostNews {
		return
	}
	oldest := b.news[0]
	b.news, b.dropped = b.news[1:], b.dropped+1
	if oldest.news == b.dropped {
		b.forget(oldest)
	}
}

func (b *Book) forget(r *record) {
	delete(b.records, r.Folder)
	others := slices.DeleteFunc(b.followedBy(r.Account), func(other *record) bool { return other == r })
	if len(others) == 0 {
		b.followed.Delete(r.Account)
	} else {
		b.followed.Store(r.Account, others)
	}
}

// Changed says that an account may have new mail. It costs next to nothing if nobody lists that account.
func (b *Book) Changed(account string) {
	if b.followedBy(account) == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range b.followedBy(account) {
		b.makeDue(r)
	}
}

func (b *Book) makeDue(r *record) {
	if r.due || len(b.due) >= mostNews {
		return
	}
	r.due, b.due = true, append(b.due, r)
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

// Due receives when a folder may have become due.
func (b *Book) Due() <-chan struct{} { return b.wake }

// Turn has work make some summaries of the folder that has been due for longest, from a UID upwards, and say where to go on.
// It reports whether any was due. Its calls must not overlap.
func (b *Book) Turn(work func(_ Listing, from mailbox.UID) (next mailbox.UID, more bool)) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.due) == 0 {
		return false
	}
	r := b.due[0]
	listing, from := r.Listing, r.next
	b.due, r.due, r.next = b.due[1:], false, ^mailbox.UID(0) // which a Note meanwhile lowers

	b.mu.Unlock()
	next, more := work(listing, from)
	b.mu.Lock()

	r.next = min(r.next, next)
	if more {
		b.makeDue(r)
	}
	return true
}

// A Cursor is how far the peer has read a book. The zero value is the beginning.
type Cursor struct{ Book, Read uint64 }

// News is some listings that the peer has not heard of.
type News struct {
	Listings []Listing
	Next     Cursor
}

// News waits until there is any.
func (b *Book) News(ctx context.Context, after Cursor) (News, error) {
	for {
		news, newer := b.newsAfter(after)
		if len(news.Listings) > 0 {
			return news, nil
		}
		select {
		case <-newer:
		case <-ctx.Done():
			return news, ctx.Err()
		}
	}
}

func (b *Book) newsAfter(c Cursor) (_ News, newer <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.Book != b.id || c.Read < b.dropped {
		c = Cursor{b.id, b.dropped}
	}
	var listings []Listing
	for c.Read-b.dropped < uint64(len(b.news)) && len(listings) < newsAtOnce {
		r := b.news[c.Read-b.dropped]
		c.Read++
		if r.news == c.Read {
			listings = append(listings, r.Listing)
		}
	}
	return News{listings, c}, b.newer
}

// Learn takes the peer's news.
func (b *Book) Learn(news News) {
	for _, l := range news.Listings {
		for kind, from := range l.From {
			b.Note(l.Folder, kind, from)
		}
	}
}
