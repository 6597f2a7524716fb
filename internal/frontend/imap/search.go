package imap

import (
	"cmp"
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/mail/message"
)

func hasKey(k command.Key, kind command.KeyKind) bool {
	return k.Kind == kind || slices.ContainsFunc(k.Keys, func(k command.Key) bool { return hasKey(k, kind) })
}

func isAll(k command.Key) bool { return k.Kind == command.And && len(k.Keys) == 0 }

func isFlag(k command.Key, flag string) bool { return k.Kind == command.HasFlag && k.Text == flag }

func isNot(k command.Key, flag string) bool { return k.Kind == command.Not && isFlag(k.Keys[0], flag) }

// isIndexed reports whether a key of the search's own list needs only the session's view and the folder's bitmaps.
func isIndexed(k command.Key) bool {
	return isAll(k) || k.Kind == command.InSequence || k.Kind == command.InUIDs ||
		isFlag(k, mailbox.Seen) || isNot(k, mailbox.Seen) || isNot(k, mailbox.Deleted)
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

// code returns the response code of the command that found them.
func (h *hits) code() string {
	if h.leftOut {
		return "EXPUNGEISSUED" // RFC 5530, section 3
	}
	return ""
}

// addAll is add for hits whose modseqs don't matter.
func (h *hits) addAll(uids *roaring.Bitmap) {
	if h.uids.Or(uids); !uids.IsEmpty() {
		h.first, h.last = hit{uid: mailbox.UID(uids.Minimum())}, hit{uid: mailbox.UID(uids.Maximum())}
	}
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
	found := new(hits)
	if err := s.settle(c, found, s.find(c, found)); err != nil {
		return "", err
	}
	numbers := s.view.numbers(&found.uids, byUID)
	if c.Extended || s.rev2 {
		s.writeESearch(tag, c, byUID, found, numbers)
	} else {
		s.writeNumbers("SEARCH", c, found, numbers)
	}
	return found.code(), nil
}

// settle cuts the hits down to those that the command returns, and saves them if it says so. It passes on the search's error.
func (s *session) settle(c command.Search, found *hits, err error) error {
	if all := *found; err != nil {
		*found = hits{}
	} else if !c.All && !c.Count && (c.Min || c.Max) && !all.uids.IsEmpty() {
		// Only these are returned, so only they are saved or count for MODSEQ (RFC 5182, section 2.4).
		if *found = (hits{leftOut: all.leftOut}); c.Min {
			found.add(all.first)
		}
		if c.Max {
			found.add(all.last)
		}
		found.first, found.last = all.first, all.last
	}
	if c.Save { // a failure leaves it empty (RFC 5182, section 2.1)
		s.view.saved = found.uids.Clone()
	}
	return err
}

// highestOf returns the modseq that ends the response, or 0 for none (RFC 7162, section 3.1.5).
func (s *session) highestOf(c command.Search, found *hits) mailbox.ModSeq {
	if !hasKey(c.Key, command.ByModSeq) {
		return 0
	}
	return s.show(found.highest)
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

// writeNumbers writes the plain response to SEARCH or SORT.
func (s *session) writeNumbers(name string, c command.Search, found *hits, numbers iter.Seq[uint32]) {
	s.out.Raw("* " + name)
	for n := range numbers {
		s.out.Raw(" ")
		if s.out.Number(n); s.out.Err() != nil {
			return
		}
	}
	if highest := s.highestOf(c, found); highest > 0 {
		s.out.Printf(" (MODSEQ %d)", highest)
	}
	s.out.Raw("\r\n")
}

// writeRanges writes numbers as a sequence set, in their order and without holding them all.
func (s *session) writeRanges(numbers iter.Seq[uint32]) {
	var run wire.Range
	for n := range numbers {
		switch {
		case s.out.Err() != nil:
			return
		case run.From == 0:
			run.From = n
		case n != run.To+1:
			s.out.Raw(wire.Numbers{run}.String())
			s.out.Raw(",")
			run.From = n
		}
		run.To = n
	}
	s.out.Raw(wire.Numbers{run}.String())
}

// writeESearch writes the response of RFC 4731, which serves SORT too (RFC 5267, section 3).
func (s *session) writeESearch(tag string, c command.Search, byUID bool, found *hits, numbers iter.Seq[uint32]) {
	if !c.Min && !c.Max && !c.All && !c.Count {
		return
	}
	uids := &found.uids
	s.out.Printf("* ESEARCH (TAG %s)", wire.Quote(tag))
	if byUID {
		s.out.Raw(" UID")
	}
	if c.Min && !uids.IsEmpty() {
		s.out.Printf(" MIN %d", s.view.number(found.first.uid, byUID))
	}
	if c.Max && !uids.IsEmpty() {
		s.out.Printf(" MAX %d", s.view.number(found.last.uid, byUID))
	}
	if c.All && !uids.IsEmpty() {
		s.out.Raw(" ALL ")
		s.writeRanges(numbers)
	}
	if c.Count {
		s.out.Printf(" COUNT %d", uids.GetCardinality())
	}
	if highest := s.highestOf(c, found); highest > 0 {
		s.out.Printf(" MODSEQ %d", highest)
	}
	s.out.Raw("\r\n")
}

// find gathers the messages that match.
func (s *session) find(c command.Search, found *hits) error {
	if hasKey(c.Key, command.ByModSeq) {
		s.enableCondStore()
	}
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
	uids, err := s.candidates(c.Key)
	if err != nil {
		return err
	}
	index, err := s.askIndex(c, uids.GetCardinality())
	if err != nil {
		return err
	}
	matches, err := s.compile(c.Key, c.Charset, index)
	if err != nil {
		return err
	}
	skipped, err := s.superseded(uids)
	if err != nil {
		return err
	}
	uids.AndNot(skipped)
	uids.AndNot(index.ruledOut(c.Key))
	// A webmail asks one of these for each page that it shows.
	if s.view.gone.IsEmpty() {
		if complete, err := narrowByFlags(s, c.Key, uids); err != nil {
			return err
		} else if complete {
			found.addAll(uids)
			return nil
		}
	}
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
		if entries, err = s.sift(entries, c.Key, matches, found); err != nil {
			return err
		}
		for _, e := range entries {
			found.add(hit{e.UID, e.ModSeq})
		}
	}
	return nil
}

// narrowByFlags drops the candidates that the folder's bitmaps rule out, and reports whether the rest all match.
func narrowByFlags(s *session, all command.Key, uids *roaring.Bitmap) (complete bool, _ error) {
	has := func(is func(command.Key, string) bool, flag string) bool {
		return slices.ContainsFunc(all.Keys, func(k command.Key) bool { return is(k, flag) })
	}
	if seen, unseen := has(isFlag, mailbox.Seen), has(isNot, mailbox.Seen); seen || unseen {
		index, err := s.account.Unseen(s.ctx, s.view.ref)
		if err != nil || uids.AndCardinality(index.All) < uids.GetCardinality() { // one has just gone, or been promoted
			return false, err
		}
		if seen {
			uids.AndNot(index.Unseen)
		}
		if unseen {
			uids.And(index.Unseen)
		}
	}
	complete = !slices.ContainsFunc(all.Keys, func(k command.Key) bool { return !isIndexed(k) })
	if complete && has(isNot, mailbox.Deleted) {
		deleted, err := s.account.Deleted(s.ctx, s.view.ref)
		if err != nil {
			return false, err
		}
		uids.AndNot(deleted)
	}
	return complete, nil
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

type predicate func(*candidate) bool

func (s *session) compile(k command.Key, charset string, index exclusions) (predicate, error) {
	within := func(n int64) bool { return k.Least <= n && n <= k.Most }
	switch k.Kind {
	case command.And, command.Or, command.Not:
		return s.compileGroup(k, charset, index)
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
	case command.BySaveDate:
		return func(c *candidate) bool { return within(c.Saved) }, nil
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
	kind, ruledOut := summaryForKey(k), index[textKeyOf(k)]
	return func(c *candidate) bool {
		switch {
		case ruledOut != nil && ruledOut.Contains(uint32(c.UID)):
			return false
		case c.parsed == nil && kind == searchSummary && c.text != "":
			return c.text.Contains(k.Field, pattern)
		case c.parsed == nil && kind == fieldsSummary:
			return c.read(c.listed, test)
		}
		return c.read(c.parsed, test)
	}, err
}

// compileGroup puts the cheap keys first, so that most messages are never opened.
func (s *session) compileGroup(k command.Key, charset string, index exclusions) (predicate, error) {
	var members []predicate
	for _, inner := range slices.SortedStableFunc(slices.Values(k.Keys), func(a, b command.Key) int { return cost(a) - cost(b) }) {
		member, err := s.compile(inner, charset, index)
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
