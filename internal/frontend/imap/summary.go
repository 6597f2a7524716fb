package imap

import (
	"errors"
	"io"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/mail/message"
)

// The summaries that spare us reading a message again. A folder has only the kinds that its clients ask for,
// on either side. They are stored: when the parser or a response changes what one holds, give it a new number.
// Disks may still hold some of the numbers 1, 6, 7, 9 and 10.
const (
	noSummary        backend.SummaryKind = 0
	keysSummary      backend.SummaryKind = 8 // message.Keys, encoded
	fieldsSummary    backend.SummaryKind = 2 // the message's ListedFields
	envelopeSummary  backend.SummaryKind = 3 // this and the next three are as FETCH sends them
	bodySummary      backend.SummaryKind = 4
	structureSummary backend.SummaryKind = 5
	previewSummary   backend.SummaryKind = 11
	searchSummary    backend.SummaryKind = 12 // its SearchText
)

var itemsOfSummaries = map[backend.SummaryKind]command.ItemKind{
	envelopeSummary: command.Envelope, bodySummary: command.Body, structureSummary: command.BodyStructure, previewSummary: command.Preview,
}

// summaryFor returns the kind that can answer for an item.
func summaryFor(item command.Item) backend.SummaryKind {
	for kind, answered := range itemsOfSummaries {
		if answered == item.Kind {
			return kind
		}
	}
	s, unlisted := item.Section, func(name string) bool { return !message.Listed(name) }
	if item.Kind == command.BodySection && s.Piece == message.HeaderFields && len(s.Path) == 0 && !slices.ContainsFunc(s.Fields, unlisted) {
		return fieldsSummary
	}
	return noSummary
}

// summaries is backend.Account's Summaries of each kind, within the allowance.
func (s *session) summaries(entries []mailbox.Entry, kinds ...backend.SummaryKind) (map[backend.SummaryKind][]string, error) {
	return hold(s, func() (map[backend.SummaryKind][]string, error) {
		found := map[backend.SummaryKind][]string{}
		for _, kind := range kinds {
			if kind != noSummary && found[kind] == nil {
				found[kind] = s.account.Summaries(s.view.ref.Folder, kind, entries)
			}
		}
		return found, nil
	}, func(found map[backend.SummaryKind][]string) int64 {
		n := memoryOf(entries)
		for _, summaries := range found {
			for _, summary := range summaries {
				n += int64(len(summary))
			}
		}
		return n
	})
}

// recalled is the summaries that a FETCH has for a batch. It doesn't change while the batch is answered.
type recalled struct {
	uids  []mailbox.UID
	kinds []backend.SummaryKind // for each of the items that need the message's bytes
	found [][]string            // for each of those that has a kind, for each entry
}

// of returns a message's summary for the ith item, or "".
func (r *recalled) of(i int, uid mailbox.UID) string {
	if r.found[i] == nil {
		return ""
	}
	at := int(uid - r.uids[0])
	if at >= len(r.uids) || r.uids[at] != uid { // there is a gap before it
		at, _ = slices.BinarySearch(r.uids, uid)
	}
	return r.found[i][at]
}

func (f *fetching) recall(entries []mailbox.Entry) error {
	if len(f.ofBytes) == 0 {
		return nil
	}
	r := recalled{uids: make([]mailbox.UID, len(entries))}
	for i := range entries {
		r.uids[i] = entries[i].UID
	}
	for _, item := range f.ofBytes {
		r.kinds = append(r.kinds, summaryFor(item))
	}
	found, err := f.summaries(entries, r.kinds...)
	for _, kind := range r.kinds {
		if f.rev2 && (kind == bodySummary || kind == structureSummary) {
			found[kind] = withoutGlobal(found[kind])
		}
		r.found = append(r.found, found[kind])
	}
	f.recalled = r
	return err
}

// withoutGlobal blanks the structures that may have a message/global. Those that are kept are IMAP4rev1's, which doesn't open it.
func withoutGlobal(structures []string) []string {
	structures = slices.Clone(structures)
	for i, s := range structures {
		if strings.Contains(s, `"message" "`) && strings.Contains(strings.ToLower(s), `"message" "global"`) {
			structures[i] = ""
		}
	}
	return structures
}

// mustRead reports whether any item needs the message's bytes, and has no summary.
func (f *fetching) mustRead(uid mailbox.UID) bool {
	for i := range f.ofBytes {
		if f.recalled.of(i, uid) == "" {
			return true
		}
	}
	return false
}

// summarizeItem keeps what has been extracted for the ith item, if it has a kind of summary.
func (f *fetching) summarizeItem(i int, e mailbox.Entry, m *message.Message, value any) {
	switch kind := f.recalled.kinds[i]; {
	case kind == noSummary || slices.Index(f.recalled.kinds, kind) < i || m.MetGlobal():
	case kind == fieldsSummary:
		f.summarizeHeader(kind, e, m)
	default:
		f.account.Summarize(f.view.ref.Folder, kind, e, asSent(f.ofBytes[i].Kind, value))
	}
}

// summarizeHeader makes a fieldsSummary or a searchSummary.
func (s *session) summarizeHeader(kind backend.SummaryKind, e mailbox.Entry, m *message.Message) {
	s.account.Summarize(s.view.ref.Folder, kind, e, summarize(kind, m))
}

// Summarize works out a summary ahead of need. It returns "" for a kind that this release doesn't know, and on any trouble.
func Summarize(kind backend.SummaryKind, body io.ReaderAt, size int64) string {
	defer func() { _ = recover() }() // a session will meet the same bug, and report it
	return summarize(kind, message.New(body, size))
}

// SummarizeAll is Summarize for every kind, which parses the message once.
func SummarizeAll(body io.ReaderAt, size int64) (all map[backend.SummaryKind]string) {
	defer func() { _ = recover() }() // likewise
	m := message.New(body, size)
	all = map[backend.SummaryKind]string{}
	for _, kind := range []backend.SummaryKind{keysSummary, fieldsSummary, envelopeSummary, searchSummary, bodySummary, structureSummary, previewSummary} {
		all[kind] = summarize(kind, m)
	}
	return all
}

// summarize returns "" on an error, which whoever reads the message next will meet.
func summarize(kind backend.SummaryKind, m *message.Message) string {
	item, fetched := itemsOfSummaries[kind]
	switch {
	case fetched:
		if value, err := extract(m, command.Item{Kind: item}); err == nil {
			return asSent(item, value)
		}
	case kind == keysSummary:
		if keys, err := m.Keys(); err == nil {
			return keys.Encode()
		}
	case kind == searchSummary:
		if text, err := m.SearchText(backend.MaxSummary); err == nil {
			return string(text)
		}
	case kind == fieldsSummary:
		if fields, err := m.ListedFields(backend.MaxSummary); err == nil {
			return fields
		}
	}
	return ""
}

var summaryBuffers wire.Buffers

// asSent returns an item's value as FETCH sends it, or "" if that is too long to keep.
func asSent(item command.ItemKind, value any) string {
	out := &boundedText{room: backend.MaxSummary}
	w := wire.NewWriter(out, &summaryBuffers)
	writeValue(w, item, value)
	if w.Flush() != nil {
		return ""
	}
	return string(out.text)
}

// keysOf returns the encoded keys of messages. One that has been withdrawn meanwhile has "".
func (s *session) keysOf(entries []mailbox.Entry) ([]string, error) {
	found, err := s.summaries(entries, keysSummary)
	if err != nil {
		return nil, err
	}
	keys := found[keysSummary]
	var missing []int
	for i := range entries {
		if !new(message.Keys).Decode(keys[i]) {
			keys[i], missing = "", append(missing, i)
		}
	}
	return keys, s.readEach(entries, missing, true, func(e mailbox.Entry, m *message.Message) (string, error) {
		k, err := m.Keys()
		if err != nil {
			return "", err
		}
		encoded := k.Encode()
		s.account.Summarize(s.view.ref.Folder, keysSummary, e, encoded)
		return encoded, nil
	}, func(i int, encoded string) { keys[i] = encoded })
}

func pick(entries []mailbox.Entry, chosen []int) []mailbox.Entry {
	if len(chosen) == len(entries) {
		return entries
	}
	some := make([]mailbox.Entry, len(chosen))
	for n, i := range chosen {
		some[n] = entries[i]
	}
	return some
}

// readEach asks a question of the chosen entries, several at once if it can, and passes take each
// short answer in order. It passes over a message that has been withdrawn for want of its body.
func (s *session) readEach(entries []mailbox.Entry, chosen []int, headersOnly bool,
	ask func(mailbox.Entry, *message.Message) (string, error), take func(i int, answer string)) error {
	unread := pick(entries, chosen)
	answers := s.prepare(unread, func(w *wire.Writer, e mailbox.Entry, m *message.Message) error {
		answer, err := ask(e, m)
		w.Raw(answer)
		return err
	})
	defer answers.close()
	o := &opener{headersOnly: headersOnly}
	for n, e := range unread {
		if answer := answers.next(); answer != nil {
			take(chosen[n], string(answer))
			continue
		}
		err := s.parsingMessages(func() error {
			body, err := s.open(o, e, unread[n+1:])
			if err != nil {
				return err
			}
			defer body.Close()
			answer, err := ask(e, message.New(body, e.Size))
			if err == nil {
				take(chosen[n], answer)
			}
			return err
		})
		if err != nil && !errors.Is(err, backend.ErrWithdrawn) {
			return err
		}
	}
	return nil
}
