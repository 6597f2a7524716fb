package fulltext

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/mail/message"
)

// A pass brings an account's index nearer to its mail, by writing at most one lexicon.
type pass struct {
	*account
	ctx  context.Context
	turn backend.Turn

	holdings []*holding
	unlisted []body // up to a lexicon's worth
	builder  *builder
	buffer   []byte

	unfinished bool // it has left work for the next
}

// A holding is a lexicon, and which of its docs the account still needs.
type holding struct {
	*lexicon
	needed   []bool
	absorbed bool
}

// stale reports whether it has the words of mail that is gone.
func (h *holding) stale() bool { return slices.Contains(h.needed, false) }

type body struct {
	id   mailbox.ContentID
	size int64
}

func (p *pass) run() (err error) {
	defer func() { // a session that meets a bug in the parser ends only itself, and so must this
		if bug := recover(); bug != nil {
			err = fmt.Errorf("a bug: %v\n%s", bug, debug.Stack())
		}
	}()
	used, err := p.Mail.Usage(p.name)
	if err != nil {
		return err
	}
	p.leastBytes.Store(used.Bytes)
	folders, err := p.foldersWithMail()
	if err != nil {
		return err
	}
	if len(folders) == 0 || p.excess() > 0 {
		return p.removeIndex()
	}
	if err := errors.Join(p.remove(draftFile), p.takeStock(folders)); err != nil {
		return err
	}
	if len(p.unlisted) == 0 && !slices.ContainsFunc(p.holdings, (*holding).stale) {
		return nil
	}
	defer p.edition.Add(1)
	if p.crowded() {
		return p.removeEach((*holding).stale)
	}
	switch err := p.build(); {
	case errors.Is(err, errGone):
		p.unfinished = true
		return nil
	case err != nil && p.ctx.Err() == nil: // deleted mail's words go even if nothing can be written
		return errors.Join(err, p.removeEach((*holding).stale))
	case err != nil:
		return err
	}
	return p.removeEach(func(h *holding) bool { return h.absorbed })
}

func (p *pass) foldersWithMail() (folders []mailbox.FolderID, err error) {
	err = p.Mail.Browse(p.name, func(l Records) {
		for _, f := range l.Folders() {
			if f.Messages > 0 {
				folders = append(folders, f.ID())
			}
		}
	})
	return folders, err
}

func (p *pass) removeIndex() error {
	err := p.FS.RemoveAll(p.path())
	if err == nil {
		p.end()
	}
	return err
}

func (p *pass) removeEach(goes func(*holding) bool) (err error) {
	for _, h := range p.holdings {
		if goes(h) {
			err = errors.Join(err, p.remove(h.name))
		}
	}
	return err
}

// takeStock compares the lexicons with the folders. Mail that is moved meanwhile may be missed, and is then indexed again later.
func (p *pass) takeStock(folders []mailbox.FolderID) error {
	s, err := p.readShelf(p.turn)
	if err != nil {
		return err
	}
	for _, v := range s.lexicons {
		p.holdings = append(p.holdings, &holding{lexicon: v, needed: make([]bool, len(v.keys))})
	}
	note := func(e *mailbox.Entry) {
		switch at, seen := s.places[keyOf(e.Content)]; {
		case at.lexicon != 0:
			p.holdings[at.lexicon-1].needed[at.doc] = true
		case !seen && len(p.unlisted) < mostDocs:
			p.unlisted, s.places[keyOf(e.Content)] = append(p.unlisted, body{e.Content, e.Size}), place{}
		}
	}
	var saved []string
	for _, id := range folders {
		l, err := p.readEntries(id, p.turn, note)
		if err != nil {
			return err
		}
		if len(l.rows) > pageSize && !p.crowded() {
			_ = p.saveListing(id, l) // searches can do without it
			saved = append(saved, listingFile(id))
		}
	}
	return p.removeListings(saved)
}

// build writes a lexicon of what is left of the stale ones, then of new mail, and then of the lexicons that are
// no larger than all that. So their number grows with the logarithm of the account's size, until they are full.
func (p *pass) build() error {
	b := newBuilder()
	p.builder = b
	slices.SortFunc(p.holdings, func(x, y *holding) int { return cmp.Compare(x.Weight, y.Weight) })
	if err := p.absorbEach((*holding).stale); err != nil {
		return err
	}
	added, err := p.addUnlisted()
	if err == nil {
		err = p.absorbEach(func(h *holding) bool { return int(h.Weight) <= 2*b.weight() })
	}
	if err == nil && len(b.keys) > 0 {
		err = p.shelve(b, p.turn)
	}
	staleLeft := slices.ContainsFunc(p.holdings, func(h *holding) bool { return !h.absorbed && h.stale() })
	mailLeft := added < len(p.unlisted) && b.full() || added > 0 && len(p.unlisted) == mostDocs
	p.unfinished = err == nil && (staleLeft || mailLeft)
	return err
}

func (p *pass) absorbEach(wanted func(*holding) bool) error {
	for _, h := range p.holdings {
		switch {
		case h.absorbed:
		case !slices.Contains(h.needed, true):
			h.absorbed = true
		case wanted(h) && p.builder.fits(h.lexicon):
			h.absorbed = true
			if err := p.consult(h.lexicon, p.turn, func(r *reader) error { return p.builder.absorb(r, h.needed) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// addUnlisted passes over any body that can't be read. Searches go on opening that, and see to its repair.
func (p *pass) addUnlisted() (added int, _ error) {
	const atOnce = 32
	for some := range slices.Chunk(p.unlisted, atOnce) {
		p.turn.Rest()
		p.Mail.GiveWay()
		if p.ctx.Err() != nil || p.builder.full() {
			break
		}
		ids := make([]mailbox.ContentID, len(some))
		for i, b := range some {
			ids[i] = b.id
		}
		p.Mail.Skim(ids, func(i int, r io.ReaderAt) bool {
			if p.addBody(some[i], pacedReader{r, p.turn}) == nil {
				added++
			}
			return !p.builder.full()
		})
	}
	return added, p.ctx.Err()
}

var errWrongBytes = errors.New("a body is not the one that its hash names")

// addBody compares a body with its hash first. A copy from the peer has been taken on its checksums, and wrong words would outlast its repair.
func (p *pass) addBody(b body, r io.ReaderAt) error {
	const mostBuffered = 1 << 20
	size := int(min(b.size+1, mostBuffered))
	p.buffer = slices.Grow(p.buffer[:0], size)[:size]
	hash := sha256.New()
	if _, err := io.CopyBuffer(hash, io.NewSectionReader(r, 0, b.size), p.buffer); err != nil {
		return err
	}
	if mailbox.ContentID(hash.Sum(nil)) != b.id {
		return errWrongBytes
	}
	if b.size <= mostBuffered { // one read has brought all of it
		r = pacedReader{bytes.NewReader(p.buffer[:b.size]), p.turn}
	}
	p.builder.add(keyOf(b.id), message.New(r, b.size))
	return nil
}

type pacedReader struct {
	io.ReaderAt
	turn backend.Turn
}

func (r pacedReader) ReadAt(p []byte, offset int64) (int, error) {
	r.turn.BeginIO()
	n, err := r.ReaderAt.ReadAt(p, offset)
	return n, cmp.Or(r.turn.Work(), err)
}
