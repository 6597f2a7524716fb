package imap

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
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

func (s *session) search(tag string, c command.Search, byUID bool) (code string, _ error) {
	withModSeq := hasKey(c.Key, command.ByModSeq)
	if withModSeq {
		s.enableCondStore()
	}
	hits, leftOut, err := s.find(c)
	if leftOut {
		code = "EXPUNGEISSUED" // RFC 5530, section 3
	}
	count := len(hits)
	if !c.All && !c.Count && (c.Min || c.Max) && count > 0 {
		// Only these are returned, so only they are saved or count for MODSEQ (RFC 5182, section 2.4).
		switch first, last := hits[0], hits[count-1]; {
		case !c.Max:
			hits = []hit{first}
		case !c.Min:
			hits = []hit{last}
		default:
			hits = []hit{first, last}
		}
	}
	if c.Save { // a failure leaves it empty (RFC 5182, section 2.1)
		s.view.saved.Clear()
		for _, h := range hits {
			s.view.saved.Add(uint32(h.uid))
		}
	}
	if err != nil {
		return "", err
	}
	numbers := make([]uint32, len(hits))
	var highest mailbox.ModSeq
	for i, h := range hits {
		numbers[i] = s.view.number(h.uid, byUID)
		if withModSeq {
			highest = max(highest, s.show(h.modSeq))
		}
	}
	switch {
	case !c.Extended && !s.rev2:
		s.writeSearch(numbers, highest)
	case c.Min || c.Max || c.All || c.Count:
		s.writeESearch(tag, c, byUID, numbers, highest)
	}
	return code, nil
}

func (s *session) writeSearch(numbers []uint32, highest mailbox.ModSeq) {
	s.out.Raw("* SEARCH")
	for _, n := range numbers {
		s.out.Printf(" %d", n)
	}
	if highest > 0 {
		s.out.Printf(" (MODSEQ %d)", highest)
	}
	s.out.Raw("\r\n")
}

// writeESearch writes the response of RFC 4731.
func (s *session) writeESearch(tag string, c command.Search, byUID bool, numbers []uint32, highest mailbox.ModSeq) {
	s.out.Printf("* ESEARCH (TAG %s)", wire.Quote(tag))
	if byUID {
		s.out.Raw(" UID")
	}
	if c.Min && len(numbers) > 0 {
		s.out.Printf(" MIN %d", numbers[0])
	}
	if c.Max && len(numbers) > 0 {
		s.out.Printf(" MAX %d", numbers[len(numbers)-1])
	}
	if c.All && len(numbers) > 0 {
		s.out.Printf(" ALL %s", wire.NumbersOf(roaring.BitmapOf(numbers...)))
	}
	if c.Count {
		s.out.Printf(" COUNT %d", len(numbers))
	}
	if highest > 0 {
		s.out.Printf(" MODSEQ %d", highest)
	}
	s.out.Raw("\r\n")
}

// find returns the messages that match, in order, and whether any that might have was expunged by another session.
func (s *session) find(c command.Search) (hits []hit, leftOut bool, _ error) {
	if _, err := message.Decode(c.Charset, ""); err != nil {
		return nil, false, err
	}
	if err := s.lookAhead(); err != nil {
		return nil, false, err
	}
	matches, err := s.compile(c.Key, c.Charset)
	if err != nil {
		return nil, false, err
	}
	uids, err := s.candidates(c.Key)
	if err != nil {
		return nil, false, err
	}
	skipped, err := s.superseded(uids)
	if err != nil {
		return nil, false, err
	}
	uids.AndNot(skipped)
	if cost(c.Key) == 0 && s.view.gone.IsEmpty() {
		for uid := range roaring.Values(uids) {
			if matches(&candidate{Entry: mailbox.Entry{UID: mailbox.UID(uid)}}) {
				hits = append(hits, hit{uid: mailbox.UID(uid)})
			}
			if err := s.ctx.Err(); err != nil {
				return nil, false, err
			}
		}
		return hits, false, nil
	}
	for batch := range s.batches(uids, batchSize) {
		entries, err := s.account.Entries(s.ctx, s.view.ref, batch)
		if err != nil {
			return nil, false, err
		}
		leftOut = leftOut || len(entries) < len(batch)
		if hits, err = s.sift(hits, entries, matches, &opener{headersOnly: cost(c.Key) < readsBody}); err != nil {
			return nil, false, err
		}
	}
	return hits, leftOut, nil
}

// sift adds the entries that match to hits. A first pass tells which of them have to be read.
func (s *session) sift(hits []hit, entries []mailbox.Entry, matches predicate, o *opener) ([]hit, error) {
	found := make([]bool, len(entries))
	var unread []mailbox.Entry
	var at []int
	for i, e := range entries {
		c := candidate{Entry: e}
		if found[i] = matches(&c); c.err == errUnread {
			unread, at = append(unread, e), append(at, i)
		} else if err := s.ctx.Err(); err != nil {
			return nil, err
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
		} else if found[at[i]], err = s.readAndMatch(o, e, unread[i+1:], matches); err != nil {
			return nil, err
		}
	}
	for i, e := range entries {
		if found[i] {
			hits = append(hits, hit{e.UID, e.ModSeq})
		}
	}
	return hits, s.ctx.Err()
}

func (s *session) readAndMatch(o *opener, e mailbox.Entry, upcoming []mailbox.Entry, matches predicate) (bool, error) {
	body, err := o.open(s, e, upcoming)
	if err != nil {
		return false, err
	}
	defer body.Close()
	c := candidate{Entry: e, parsed: message.New(body, e.Size)}
	found := matches(&c)
	return found, cmp.Or(c.err, s.ctx.Err())
}

// candidates narrows a search by those of its keys that need no look at each message.
func (s *session) candidates(all command.Key) (*roaring.Bitmap, error) {
	v := s.view
	uids := v.uids.Clone()
	var least mailbox.ModSeq
	for _, k := range all.Keys {
		switch k.Kind {
		case command.InSequence, command.InUIDs:
			uids.And(v.match(k.Set, k.Kind == command.InUIDs))
		case command.ByModSeq:
			least = max(least, mailbox.ModSeq(k.Least))
		}
	}
	if least > 1 {
		changes, err := s.account.Changes(s.ctx, v.ref, min(least-1, v.modSeq), math.MaxInt)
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
		uids := s.view.match(k.Set, k.Kind == command.InUIDs)
		return func(c *candidate) bool { return uids.Contains(uint32(c.UID)) }, nil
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
