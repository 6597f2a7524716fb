package imap

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/backend"
	"twinbox.dev/twinbox/internal/imap/command"
	"twinbox.dev/twinbox/internal/mailbox"
	"twinbox.dev/twinbox/internal/message"
)

// seenBatchSize is how many messages are marked \Seen before they are sent. Each batch costs
// a round, but a client that hangs up leaves the rest of one marked and unread.
const seenBatchSize = 64

// A body that takes over slowOpen to open has come from the disk. So will the next ones: readAhead of them are ordered at once.
const (
	slowOpen  = 100 * time.Microsecond
	readAhead = 32
)

// fetching is a FETCH in progress.
type fetching struct {
	*session
	command.Fetch
	byUID     bool
	marksSeen bool
	expunged  bool            // some of the messages no longer exist
	skipped   *roaring.Bitmap // these count as expunged; see superseded
	upcoming  []mailbox.Entry // the rest of the batch
	ordered   mailbox.UID     // the last that has been read ahead
}

func (s *session) fetch(c command.Fetch, byUID bool) (code string, err error) {
	if c.Vanished && !s.qresync {
		return "", bad("ENABLE QRESYNC first")
	}
	if c.Has(command.ModSeq) {
		s.enableCondStore()
	}
	// Many clients look for UID and FLAGS only in front of the first literal.
	slices.SortStableFunc(c.Items, func(a, b command.Item) int { return cmp.Compare(place(a), place(b)) })
	f := &fetching{session: s, Fetch: c, byUID: byUID}
	f.marksSeen = !s.view.readOnly && slices.ContainsFunc(c.Items, func(item command.Item) bool { return item.MarksSeen })
	uids, err := f.choose()
	if err != nil {
		return "", err
	}
	if f.skipped, err = s.superseded(uids); err != nil {
		return "", err
	}
	size := batchSize
	if f.marksSeen {
		size = seenBatchSize
	}
	for batch := range s.batches(uids, size) {
		if err := f.sendBatch(batch); err != nil {
			return "", err
		}
	}
	if f.expunged && !byUID {
		code = "EXPUNGEISSUED"
	}
	return code, nil
}

func place(item command.Item) int {
	switch {
	case item.Kind < command.Envelope:
		return 0
	case item.Kind < command.BodySection:
		return 1
	}
	return 2
}

// choose returns the messages to fetch, and sends the VANISHED that must come before them.
func (f *fetching) choose() (*roaring.Bitmap, error) {
	v := f.view
	if f.byUID && v.reachesPast(f.Set) {
		if err := f.lookAhead(); err != nil {
			return nil, err
		}
	}
	uids, err := v.resolve(f.Set, f.byUID)
	if err != nil || f.Since == 0 && !f.Vanished {
		return uids, err
	}
	changes, err := f.account.Changes(f.ctx, v.ref, min(f.Since, v.modSeq))
	if err != nil {
		return nil, err
	}
	if f.Vanished && f.Since < v.modSeq {
		f.tellVanished("(EARLIER) ", v.vanishedEarlier(changes, f.Set))
	}
	uids.And(changedIn(changes))
	return uids, nil
}

func (f *fetching) sendBatch(uids []mailbox.UID) error {
	entries, err := f.account.Entries(f.ctx, f.view.ref, uids)
	if err != nil {
		return err
	}
	var unseen []mailbox.UID
	for _, e := range entries {
		if f.marksSeen && e.ModSeq > f.Since && !hasFlag(e.Flags, mailbox.Seen) {
			unseen = append(unseen, e.UID)
		}
	}
	if len(unseen) > 0 {
		_, err := f.account.Store(f.ctx, f.view.ref, unseen, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Seen}})
		if errors.Is(err, backend.ErrDiskFull) {
			unseen = nil // the mail can still be read
		} else if err != nil {
			return err
		}
		if entries, err = f.account.Entries(f.ctx, f.view.ref, uids); err != nil {
			return err
		}
	}
	f.upcoming = slices.DeleteFunc(entries, func(e mailbox.Entry) bool { return f.skipped.Contains(uint32(e.UID)) })
	for _, uid := range uids {
		if len(f.upcoming) == 0 || f.upcoming[0].UID != uid {
			err = f.sendExpunged(uid)
		} else {
			e := f.upcoming[0]
			if f.upcoming = f.upcoming[1:]; e.ModSeq > f.Since {
				err = f.send(e, slices.Contains(unseen, uid))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sendExpunged answers for a message whose expunge the client has yet to hear of. It keeps its
// sequence number, and so its UID; all else about it is gone (RFC 2180, section 4.1).
func (f *fetching) sendExpunged(uid mailbox.UID) error {
	f.expunged = true
	if f.byUID || slices.ContainsFunc(f.Items, func(item command.Item) bool { return item.Kind > command.Flags }) {
		return nil
	}
	return f.send(mailbox.Entry{UID: uid, Flags: []string{mailbox.Deleted}}, false)
}

// send writes one message's response. All that can be refused is done before it starts.
func (f *fetching) send(e mailbox.Entry, markedSeen bool) error {
	items := f.Items
	if markedSeen {
		items = f.withFlags()
	}
	values := make([]any, len(items))
	if items[len(items)-1].Kind >= command.Envelope {
		body, err := f.open(e)
		if err != nil {
			return err
		}
		defer body.Close()
		m := f.parse(body, e)
		for i, item := range items {
			if values[i], err = extract(m, item); err != nil {
				return err
			}
		}
	}
	if markedSeen || f.Has(command.Flags) {
		f.tellKeywords(e.Flags)
		if markedSeen || !f.condStore || f.Has(command.ModSeq) {
			f.view.tell(e)
		}
	}
	f.out.Printf("* %d FETCH (", f.view.seq(e.UID))
	for i, item := range items {
		if i > 0 {
			f.out.Raw(" ")
		}
		f.out.Raw(item.Label)
		f.out.Raw(" ")
		f.writeValue(item.Kind, e, values[i])
	}
	f.out.Raw(")\r\n")
	return f.out.Err()
}

func (f *fetching) open(e mailbox.Entry) (backend.Reader, error) {
	began := time.Now()
	body, err := f.account.Read(f.ctx, e)
	if next := f.upcoming[:min(readAhead, len(f.upcoming))]; len(next) > 1 && e.UID > f.ordered && time.Since(began) > slowOpen {
		f.account.ReadAhead(next)
		f.ordered = next[len(next)-1].UID
	}
	return body, err
}

// parse returns the message in body. One that is fetched in pieces is kept for the next
// FETCH, or each piece would cost a pass over the whole message.
func (f *fetching) parse(body io.ReaderAt, e mailbox.Entry) *message.Message {
	v := f.view
	m := v.inPieces
	if m != nil && v.inPiecesID == e.Content {
		m.Reopen(body)
	} else {
		m = message.New(body, e.Size)
	}
	v.inPieces = nil
	if slices.ContainsFunc(f.Items, func(item command.Item) bool { return item.Length < e.Size-item.Offset }) {
		v.inPieces, v.inPiecesID = m, e.Content
	}
	return m
}

// withFlags returns the items, and those that report a change of flags (RFC 7162, section 3.1).
func (f *fetching) withFlags() (items []command.Item) {
	add := func(needed bool, kind command.ItemKind, label string) {
		if needed && !f.Has(kind) {
			items = append(items, command.Item{Kind: kind, Label: label})
		}
	}
	add(f.condStore || f.rev2, command.UID, "UID")
	add(f.condStore, command.ModSeq, "MODSEQ")
	add(true, command.Flags, "FLAGS")
	small := slices.IndexFunc(f.Items, func(item command.Item) bool { return item.Kind >= command.Envelope })
	return slices.Concat(f.Items[:small], items, f.Items[small:])
}

// extract returns what an item needs from the message's bytes, if anything.
func extract(m *message.Message, item command.Item) (any, error) {
	var content message.Content
	var err error
	switch item.Kind {
	case command.Envelope:
		return m.Envelope()
	case command.Body, command.BodyStructure:
		return m.Structure()
	case command.BodySection:
		content, err = m.Section(item.Section)
	case command.BinarySection, command.BinarySize:
		content, err = m.Binary(item.Section.Path)
	default:
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return content.Slice(item.Offset, item.Length), nil
}

func (f *fetching) writeValue(kind command.ItemKind, e mailbox.Entry, extracted any) {
	w := f.out
	switch kind {
	case command.UID:
		w.Printf("%d", e.UID)
	case command.Flags:
		w.Printf("(%s)", strings.Join(e.Flags, " "))
	case command.ModSeq:
		w.Printf("(%d)", f.show(e.ModSeq))
	case command.InternalDate:
		w.Raw(time.Unix(e.Date, 0).UTC().Format(`"02-Jan-2006 15:04:05 -0700"`))
	case command.Size:
		w.Printf("%d", e.Size)
	case command.EmailID:
		w.Printf("(%s)", emailID(e.Content))
	case command.ThreadID:
		w.Raw("NIL")
	case command.Envelope:
		writeEnvelope(w, extracted.(*message.Envelope))
	case command.Body, command.BodyStructure:
		writePart(w, extracted.(*message.Part), kind == command.BodyStructure)
	case command.BinarySize:
		w.Printf("%d", extracted.(message.Content).Size)
	case command.BodySection, command.BinarySection:
		content := extracted.(message.Content)
		if content.HasNUL {
			w.Raw("~")
		}
		w.Literal(content.Reader(), content.Size)
	}
}
