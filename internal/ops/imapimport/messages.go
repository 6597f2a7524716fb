package imapimport

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/support/client"
)

// maxListed is how many UIDs, or runs of them, a command names.
const maxListed = 100

const (
	description = "(UID FLAGS INTERNALDATE RFC822.SIZE)"
	listUIDs    = "UID FETCH 1:* (UID)" // which takes no reading
)

var errChanged = errors.New("the source did not hand over a message that it lists")

// withheld is errChanged for messages that are known. The source may have hung up at the first, and so not have come to the others.
type withheld struct {
	entries []mailbox.Entry
	why     error                       // or nil
	again   func([]mailbox.Entry) error // asks for the same of some
}

func (w *withheld) Error() string {
	if w.why == nil {
		return fmt.Sprintf("%v (UID %d)", errChanged, w.entries[0].UID)
	}
	return fmt.Sprintf("%v (UID %d): %v", errChanged, w.entries[0].UID, w.why)
}

func (w *withheld) Unwrap() error { return errChanged }

// examine opens a folder, notes how far it has got, and returns its messages by UID, but for the unreadable ones.
func (j *job) examine(f folder, in *merge.Import) (entries []mailbox.Entry, err error) {
	status, err := j.source.examine(f.there)
	if err != nil {
		return nil, err
	}
	in.Validity = status.UIDValidity
	if in.Validity == 0 {
		return nil, errors.New("the source gives no UIDVALIDITY")
	}
	in.HighWater = mailbox.HighWater{Next: max(mailbox.UID(status.UIDNext), 1), ModSeq: mailbox.ModSeq(status.HighestModSeq)}
	if status.Messages == 0 {
		return nil, nil
	}
	l := listing{job: j, folder: f, numbered: map[uint32]mailbox.UID{}}
	items := description
	if status.HighestModSeq > 0 && j.source.hasModSeqs() {
		items = strings.Replace(items, ")", " MODSEQ)", 1)
	}
	for _, command := range describing(items, f.unreadable) {
		err = cmp.Or(err, j.source.fetch(command, l.take))
	}
	if len(l.entries) < int(status.Messages) || l.lacks(status.Messages, in.Next).count > 0 {
		err = cmp.Or(err, j.source.fetch(listUIDs, l.take))
	}
	for _, uid := range l.numbered {
		in.Next = max(in.Next, uid+1)
	}
	entries = inOrder(l.entries)
	if len(entries) > 0 {
		in.Next = max(in.Next, entries[len(entries)-1].UID+1)
	}
	undescribed := slices.DeleteFunc(inOrder(l.mentioned), func(e mailbox.Entry) bool { return entryAt(entries, e.UID) != nil })
	lacked := l.lacks(status.Messages, in.Next)
	accountedFor := len(entries) + len(inOrder(l.leftOut)) + lacked.count
	explained := err == nil || refused(err) && lacked.count > 0
	switch {
	case len(undescribed) > 0:
		return nil, &withheld{undescribed, err, j.measure}
	case !explained, len(l.numbered) == 0, accountedFor < int(status.Messages):
		return nil, errors.Join(errChanged, err)
	case !lacked.isLike(f.unlisted):
		return nil, lacked
	}
	return entries, nil
}

// listing is what the source has said of a folder's messages.
type listing struct {
	job       *job
	folder    folder
	entries   []mailbox.Entry
	leftOut   []mailbox.Entry
	mentioned []mailbox.Entry        // by UID alone, as in news of a change of flags, which can come at any time (RFC 9051, section 7.5.2)
	numbered  map[uint32]mailbox.UID // those of entries and leftOut, by sequence number
}

func (l *listing) take(r client.Response) error {
	m, size := r.Message(), sizeIn(r)
	uid := mailbox.UID(m.UID)
	_, unreadable := slices.BinarySearch(l.folder.unreadable, uid)
	switch {
	case uid == 0:
	case unreadable:
		l.numbered[m.Seq], l.leftOut = uid, append(l.leftOut, mailbox.Entry{UID: uid})
	case describes(r):
		l.numbered[m.Seq], l.entries = uid, append(l.entries, l.job.entryOf(l.folder, m, size))
	default:
		l.mentioned = append(l.mentioned, mailbox.Entry{UID: uid})
	}
	return nil
}

// lacks returns which of so many messages are missing. Each has a UID between those of its neighbours.
func (l *listing) lacks(messages uint32, next mailbox.UID) (u unlisted) {
	var lastSeq uint32
	var lastUID mailbox.UID
	reach := func(seq uint32, uid mailbox.UID) {
		u.count += int(seq - lastSeq - 1)
		if seq > lastSeq+1 && uid > lastUID+1 {
			u.uids = append(u.uids, between(lastUID+1, uid)...)
		}
		lastSeq, lastUID = seq, uid
	}
	for _, seq := range slices.Sorted(maps.Keys(l.numbered)) {
		if seq > 0 && lastSeq <= messages {
			reach(min(seq, messages+1), l.numbered[seq])
		}
	}
	if lastSeq <= messages {
		reach(messages+1, next)
	}
	return u
}

func inOrder(entries []mailbox.Entry) []mailbox.Entry {
	slices.SortStableFunc(entries, func(x, y mailbox.Entry) int { return byUID(x, y.UID) })
	return slices.CompactFunc(entries, func(x, y mailbox.Entry) bool { return x.UID == y.UID })
}

// describing returns the commands that describe all messages but some.
func describing(items string, except []mailbox.UID) (commands []string) {
	if len(except) == 0 {
		return []string{"UID FETCH 1:* " + items}
	}
	from := mailbox.UID(1)
	for _, uid := range except {
		if from < uid {
			commands = append(commands, fmt.Sprintf("UID FETCH %d:%d %s", from, uid-1, items))
		}
		from = uid + 1
	}
	// A "*" would take in the last message, even if that is below from.
	return append(commands, fmt.Sprintf("UID FETCH %d:4294967295 %s", from, items))
}

func uidIn(r client.Response) mailbox.UID { return mailbox.UID(r.Fields.At(0).List.Get("UID").Uint()) }

func sizeIn(r client.Response) int64 { return int64(r.Fields.At(0).List.Get("RFC822.SIZE").Uint()) }

func describes(r client.Response) bool {
	return len(r.Fields.At(0).List.Get("INTERNALDATE").Bytes) > 0 || sizeIn(r) != 0
}

// measure asks for some messages' descriptions, and notes their sizes.
func (j *job) measure(entries []mailbox.Entry) error {
	described := map[mailbox.UID]bool{}
	err := j.fetchEach(entries, description, func(e *mailbox.Entry, r client.Response) error {
		if describes(r) {
			e.Size, described[e.UID] = sizeIn(r), true
		}
		return nil
	})
	lacking := slices.DeleteFunc(slices.Clone(entries), func(e mailbox.Entry) bool { return described[e.UID] })
	if len(lacking) > 0 {
		return &withheld{lacking, err, j.measure}
	}
	return err
}

// fetchEach names just these messages, as one between them may be unreadable. Servers limit a command's length (RFC 7162, section 4).
func (j *job) fetchEach(entries []mailbox.Entry, items string, visit func(*mailbox.Entry, client.Response) error) error {
	for runs := range slices.Chunk(joined(setOf(uidsOf(entries))), maxListed) {
		err := j.source.fetch("UID FETCH "+spell(runs)+" "+items, func(r client.Response) error {
			if e := entryAt(entries, uidIn(r)); e != nil {
				return visit(e, r)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (j *job) entryOf(f folder, m client.Message, size int64) mailbox.Entry {
	date, sound := parseDate(m.Date)
	if !sound {
		j.noteOnce("%s has mail whose date of arrival can't be read, such as %q; it is 1970 here", f.here, m.Date)
	}
	return mailbox.Entry{UID: mailbox.UID(m.UID), ModSeq: mailbox.ModSeq(m.ModSeq), Size: size, Date: date, Flags: flagsOf(m.Flags, func(theirs, ours string) {
		if ours == "" {
			j.noteOnce("left out the keyword %.64q, as it is too long, or a message has too many", theirs)
		} else {
			j.noteOnce("the keyword %q is %s here, as IMAP doesn't allow it", theirs, ours)
		}
	})}
}

// parseDate reads an INTERNALDATE, also with a zone that is missing or has a name.
func parseDate(text string) (unix int64, sound bool) {
	text, _, _ = strings.Cut(text, "(")
	for _, zone := range []string{" -0700", " -07:00", " MST", ""} {
		at, err := time.Parse("2-Jan-2006 15:04:05"+zone, strings.TrimSpace(text))
		if err == nil {
			return at.Unix(), true
		}
	}
	return 0, false
}

// fetch passes on the bytes of a batch, and notes their content ids and true sizes.
func (j *job) fetch(batch []mailbox.Entry, pass func(size int64, content io.Reader) error) error {
	var unpassed error
	err := j.fetchEach(batch, "(UID BODY.PEEK[])", func(e *mailbox.Entry, r client.Response) error {
		body := bodyIn(r)
		if !isGenuine(body, e.Size) {
			return nil
		}
		e.Content, e.Size = sha256.Sum256(body), int64(len(body))
		j.progress(e.Size)
		unpassed = pass(e.Size, bytes.NewReader(body))
		return unpassed
	})
	lacking := slices.DeleteFunc(slices.Clone(batch), func(e mailbox.Entry) bool { return e.Content != mailbox.ContentID{} })
	if len(lacking) > 0 && unpassed == nil {
		return &withheld{lacking, err, j.identify}
	}
	return err
}

var wholeMessage = regexp.MustCompile(`(?i)^(BODY(\.PEEK)?\[\](<0>)?|RFC822)$`)

// bodyIn returns a FETCH's message, or nil. Anything stray after it is the rest of one that is longer than the source has said.
func bodyIn(r client.Response) []byte {
	items := r.Fields.At(0).List
	for item := range slices.Chunk(items, 2) {
		if wholeMessage.Match(item[0].Bytes) && len(items)%2 == 0 {
			return item[1].Bytes
		}
	}
	return nil
}

// isGenuine allows for servers that give NIL, or an empty body, for a message that they can't read.
func isGenuine(body []byte, listedSize int64) bool {
	standsIn := len(body) == 0 || bytes.EqualFold(body, []byte("NIL"))
	return body != nil && (!standsIn || int64(len(body)) == listedSize)
}
