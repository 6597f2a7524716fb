package imap

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/backend"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/frontend/message"
)

func hasKey(k command.Key, kind command.KeyKind) bool {
	return k.Kind == kind || slices.ContainsFunc(k.Keys, func(k command.Key) bool { return hasKey(k, kind) })
}

const readsBody = 3 // the highest cost

// cost ranks a key by how much it has to read: nothing, the entry, the header, or the body.
func cost(k command.Key) (rank int) {
	switch k.Kind {
	case command.And, command.Or, command.Not, command.InSequence, command.InUIDs:
		for _, inner := range k.Keys {
			rank = max(rank, cost(inner))
		}
		return rank
	case command.InEnvelope, command.InHeader, command.BySentDate:
		return 2
	case command.InBody, command.InText:
		return readsBody
	}
	return 1
}

// hit is a message that a search found.
type hit struct {
	uid    mailbox.UID
	modSeq mailbox.ModSeq
}

// hits is all that it found, which may be a million messages.
type hits struct {
	uids        roaring.Bitmap
	first, last hit
	highest     mailbox.ModSeq
	leftOut     bool // some that might have matched were expunged by another session
}

// add takes them in order.
func (h *hits) add(found hit) {
	if h.uids.IsEmpty() {
		h.first = found
	}
	h.uids.Add(uint32(found.uid))
	h.last, h.highest = found, max(h.highest, found.modSeq)
}

func (s *session) search(tag string, c command.Search, byUID bool) (code string, _ error) {
	withModSeq := hasKey(c.Key, command.ByModSeq)
	if withModSeq {
		s.enableCondStore()
	}
	found := new(hits)
	err := s.find(c, found)
	if found.leftOut {
		code = "EXPUNGEISSUED" // RFC 5530, section 3
	}
	if all := found; err != nil {
		found = new(hits)
	} else if !c.All && !c.Count && (c.Min || c.Max) && !all.uids.IsEmpty() {
		// Only these are returned, so only they are saved or count for MODSEQ (RFC 5182, section 2.4).
		if found = new(hits); c.Min {
			found.add(all.first)
		}
		if c.Max {
			found.add(all.last)
		}
	}
	if c.Save { // a failure leaves it empty (RFC 5182, section 2.1)
		s.view.saved = found.uids.Clone()
	}
	if err != nil {
		return "", err
	}
	var highest mailbox.ModSeq
	if withModSeq {
		highest = s.show(found.highest)
	}
	switch {
	case !c.Extended && !s.rev2:
		s.writeSearch(&found.uids, byUID, highest)
	case c.Min || c.Max || c.All || c.Count:
		s.writeESearch(tag, c, byUID, &found.uids, highest)
	}
	return code, nil
}

// numbers yields what a command's results call some of the messages, in order.
func (v *view) numbers(uids *roaring.Bitmap, byUID bool) iter.Seq[uint32] {
	if byUID {
		return roaring.Values(uids)
	}
	return func(yield func(uint32) bool) {
		for uid := range roaring.Values(uids) {
			if !yield(v.seq(mailbox.UID(uid))) {
				return
			}
		}
	}
}

func (s *session) writeSearch(uids *roaring.Bitmap, byUID bool, highest mailbox.ModSeq) {
	s.out.Raw("* SEARCH")
	for n := range s.view.numbers(uids, byUID) {
		if s.out.Printf(" %d", n); s.out.Err() != nil {
			return
		}
	}
	if highest > 0 {
		s.out.Printf(" (MODSEQ %d)", highest)
	}
	s.out.Raw("\r\n")
}

// writeRanges writes ascending numbers as a sequence set, without holding them all.
func (s *session) writeRanges(numbers iter.Seq[uint32]) {
	var run wire.Range
	for n := range numbers {
		switch {
		case s.out.Err() != nil:
			return
		case run.From == 0:
			run.From = n
		case n > run.To+1:
			s.out.Printf("%s,", wire.Numbers{run})
			run.From = n
		}
		run.To = n
	}
	s.out.Raw(wire.Numbers{run}.String())
}

// writeESearch writes the response of RFC 4731.
func (s *session) writeESearch(tag string, c command.Search, byUID bool, uids *roaring.Bitmap, highest mailbox.ModSeq) {
	s.out.Printf("* ESEARCH (TAG %s)", wire.Quote(tag))
	if byUID {
		s.out.Raw(" UID")
	}
	if c.Min && !uids.IsEmpty() {
		s.out.Printf(" MIN %d", s.view.number(mailbox.UID(uids.Minimum()), byUID))
	}
	if c.Max && !uids.IsEmpty() {
		s.out.Printf(" MAX %d", s.view.number(mailbox.UID(uids.Maximum()), byUID))
	}
	if c.All && !uids.IsEmpty() {
		s.out.Raw(" ALL ")
		s.writeRanges(s.view.numbers(uids, byUID))
	}
	if c.Count {
		s.out.Printf(" COUNT %d", uids.GetCardinality())
	}
	if highest > 0 {
		s.out.Printf(" MODSEQ %d", highest)
	}
	s.out.Raw("\r\n")
}

// find gathers the messages that match.
func (s *session) find(c command.Search, found *hits) error {
	if _, err := message.Decode(c.Charset, ""); err != nil {
		return err
	}
	if err := s.lookAhead(); err != nil {
		return err
	}
	// For the candidates, the hits and a batch.
	if n := int64(s.view.count()); n > batchSize {
		if err := s.claim(&s.memory, n+batchSize*entryMemory); err != nil {
			return err
		}
	}
	matches, err := s.compile(c.Key, c.Charset)
	if err != nil {
		return err
	}
	uids, err := s.candidates(c.Key)
	if err != nil {
		return err
	}
	skipped, err := s.superseded(uids)
	if err != nil {
		return err
	}
	uids.AndNot(skipped)
	if cost(c.Key) == 0 && s.view.gone.IsEmpty() {
		for uid := range roaring.Values(uids) {
			if matches(&candidate{Entry: mailbox.Entry{UID: mailbox.UID(uid)}}) {
				found.add(hit{uid: mailbox.UID(uid)})
			}
			if err := s.pace(); err != nil {
				return err
			}
		}
		return nil
	}
	for batch := range batches(uids, batchSize) {
		entries, err := s.entries(s.view.ref, batch)
		if err != nil {
			return err
		}
		found.leftOut = found.leftOut || len(entries) < len(batch)
		if err := s.sift(found, entries, matches, &opener{headersOnly: cost(c.Key) < readsBody}); err != nil {
			return err
		}
	}
	return nil
}

// sift adds the entries that match to hits. A first pass tells which of them have to be read.
func (s *session) sift(hits *hits, entries []mailbox.Entry, matches predicate, o *opener) error {
	found := make([]bool, len(entries))
	var unread []mailbox.Entry
	var at []int
	for i, e := range entries {
		c := candidate{Entry: e}
		if found[i] = matches(&c); c.err == errUnread {
			unread, at = append(unread, e), append(at, i)
		}
		if err := s.pace(); err != nil {
			return err
		}
	}
	answers := s.prepare(unread, func(w *wire.Writer, e mailbox.Entry, m *message.Message) error {
		c := candidate{Entry: e, parsed: m}
		if matches(&c) {
			w.Raw("yes")
		}
		return c.err
	})
	defer answers.close()
	for i, e := range unread {
		var err error
		if answer := answers.next(); answer != nil {
			found[at[i]] = len(answer) > 0
		} else if found[at[i]], err = s.readAndMatch(o, e, unread[i+1:], matches); errors.Is(err, backend.ErrWithdrawn) {
			found[at[i]], hits.leftOut = false, true
		} else if err != nil {
			return err
		}
	}
	for i, e := range entries {
		if found[i] {
			hits.add(hit{e.UID, e.ModSeq})
		}
	}
	return s.ctx.Err()
}

func (s *session) readAndMatch(o *opener, e mailbox.Entry, upcoming []mailbox.Entry, matches predicate) (found bool, _ error) {
	err := s.parsingMessages(func() error {
		body, err := s.open(o, e, upcoming)
		if err != nil {
			return err
		}
		defer body.Close()
		c := candidate{Entry: e, parsed: message.New(body, e.Size)}
		found = matches(&c)
		return c.err
	})
	return found, err
}

// candidates narrows a search by those of its keys that need no look at each message.
func (s *session) candidates(all command.Key) (*roaring.Bitmap, error) {
	v := s.view
	uids := v.uids.Clone()
	var least mailbox.ModSeq
	for _, k := range all.Keys {
		if err := s.pace(); err != nil {
			return nil, err
		}
		switch k.Kind {
		case command.InSequence, command.InUIDs:
			uids.And(v.match(k.Set, k.Kind == command.InUIDs))
		case command.ByModSeq:
			least = max(least, mailbox.ModSeq(k.Least))
		}
	}
	if least > 1 {
		changes, err := s.changes(s.ctx, v.ref, min(least-1, v.modSeq))
		if err != nil {
			return nil, err
		}
		uids.And(changedIn(changes))
	}
	return uids, nil
}

var errUnread = errors.New("a key needs the message's bytes")

// candidate is a message under test.
type candidate struct {
	mailbox.Entry
	parsed *message.Message // nil until a key has needed it
	err    error
}

// read applies a test to the message's bytes.
func (c *candidate) read(test func(*message.Message) (bool, error)) (matches bool) {
	if c.parsed == nil {
		c.err = errUnread
	}
	if c.err == nil {
		matches, c.err = test(c.parsed)
	}
	return matches
}

type predicate func(*candidate) bool

func (s *session) compile(k command.Key, charset string) (predicate, error) {
	within := func(n int64) bool { return k.Least <= n && n <= k.Most }
	switch k.Kind {
	case command.And, command.Or, command.Not:
		return s.compileGroup(k, charset)
	case command.InSequence, command.InUIDs:
		// Ranges, as a bitmap for each of thousands of keys could take a gigabyte.
		ranges, saved := s.view.ranges(k.Set, k.Kind == command.InUIDs), s.view.saved
		return func(c *candidate) bool {
			uid := uint32(c.UID)
			i, _ := slices.BinarySearchFunc(ranges, uid, func(r wire.Range, uid uint32) int { return cmp.Compare(r.To, uid) })
			return i < len(ranges) && ranges[i].From <= uid || k.Set.Saved && saved.Contains(uid)
		}, s.pace()
	case command.HasFlag:
		return func(c *candidate) bool { return hasFlag(c.Flags, k.Text) }, nil
	case command.HasEmailID:
		return func(c *candidate) bool { return emailID(c.Content) == k.Text }, nil
	case command.ByModSeq:
		return func(c *candidate) bool { return within(int64(c.ModSeq)) }, nil
	case command.BySize:
		return func(c *candidate) bool { return within(c.Size) }, nil
	case command.ByDate:
		return func(c *candidate) bool { return within(c.Date) }, nil
	}
	text, err := message.Decode(charset, k.Text)
	pattern := message.NewPattern(text)
	test := func(m *message.Message) (bool, error) {
		switch k.Kind {
		case command.InEnvelope:
			return m.EnvelopeContains(k.Field, pattern)
		case command.InHeader:
			return m.HeaderContains(k.Field, pattern)
		case command.InBody:
			return m.BodyContains(pattern)
		case command.InText:
			return m.TextContains(pattern)
		}
		day, err := m.SentDay()
		return within(day.Unix()), err
	}
	return func(c *candidate) bool { return c.read(test) }, err
}

// compileGroup puts the cheap keys first, so that most messages are never opened.
func (s *session) compileGroup(k command.Key, charset string) (predicate, error) {
	var members []predicate
	for _, inner := range slices.SortedStableFunc(slices.Values(k.Keys), func(a, b command.Key) int { return cost(a) - cost(b) }) {
		member, err := s.compile(inner, charset)
		if err != nil {
			return nil, err
		}
		members = append(members, member)
	}
	return func(c *candidate) bool {
		some := func(result bool) bool {
			return slices.ContainsFunc(members, func(member predicate) bool { return member(c) == result })
		}
		switch k.Kind {
		case command.And:
			return !some(false)
		case command.Or:
			return some(true)
		}
		return !some(true)
	}, nil
}
