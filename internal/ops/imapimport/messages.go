package imapimport

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/client"
)

// maxListed is how many UIDs a command names one by one.
const maxListed = 100

var errChanged = errors.New("the source did not hand over a message that it lists")

// withheld is errChanged for a message that is known.
type withheld struct {
	uid mailbox.UID
	why error // or nil
}

func (w withheld) Error() string {
	if w.why == nil {
		return fmt.Sprintf("%v (UID %d)", errChanged, w.uid)
	}
	return fmt.Sprintf("%v (UID %d): %v", errChanged, w.uid, w.why)
}

func (w withheld) Unwrap() error { return errChanged }

// examine opens a folder, notes how far it has got, and returns its messages by UID.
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
	var mentioned []mailbox.UID // in news of a change of flags, which can come at any time (RFC 9051, section 7.5.2)
	answered := map[uint32]bool{}
	err = j.source.fetch("UID FETCH 1:* (UID FLAGS INTERNALDATE RFC822.SIZE)", func(r client.Response) error {
		m, size := r.Message(), r.Fields.At(0).List.Get("RFC822.SIZE")
		switch {
		case m.UID == 0:
		case m.Date == "" && size.Bytes == nil:
			mentioned = append(mentioned, mailbox.UID(m.UID))
		default:
			answered[m.Seq] = true
			entries = append(entries, j.entryOf(f, m, int64(size.Uint())))
			in.Next = max(in.Next, mailbox.UID(m.UID)+1)
		}
		return nil
	})
	for seq := uint32(1); seq <= status.Messages; seq++ {
		if !answered[seq] { // it would be taken as deleted
			return nil, fmt.Errorf("after %d of its %s, %w", seq-1, amount.Count(status.Messages, "message"), j.blame(f, seq, err))
		}
	}
	slices.SortStableFunc(entries, func(x, y mailbox.Entry) int { return byUID(x, y.UID) })
	entries = slices.CompactFunc(entries, func(x, y mailbox.Entry) bool { return x.UID == y.UID })
	unlisted := slices.ContainsFunc(mentioned, func(uid mailbox.UID) bool { return entryAt(entries, uid) == nil })
	if err != nil || unlisted || len(entries) < int(status.Messages) {
		return nil, errors.Join(errChanged, err)
	}
	return entries, nil
}

// blame names a message that the source didn't describe by its UID, which takes no reading.
func (j *job) blame(f folder, seq uint32, why error) error {
	blamed := errors.Join(errChanged, why)
	if _, err := j.source.examine(f.there); err == nil {
		_ = j.source.fetch(fmt.Sprintf("FETCH %d (UID)", seq), func(r client.Response) error { // the folder fails in any case
			if m := r.Message(); m.Seq == seq && m.UID != 0 {
				blamed = withheld{mailbox.UID(m.UID), why}
			}
			return nil
		})
	}
	return blamed
}

func (j *job) entryOf(f folder, m client.Message, size int64) mailbox.Entry {
	date, sound := parseDate(m.Date)
	if !sound {
		j.noteOnce("%s has mail whose date of arrival can't be read, such as %q; it is 1970 here", f.here, m.Date)
	}
	return mailbox.Entry{UID: mailbox.UID(m.UID), Size: size, Date: date, Flags: flagsOf(m.Flags, func(theirs, ours string) {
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
	if len(batch) == 0 {
		return nil
	}
	var unpassed error
	err := j.source.fetch("UID FETCH "+uidSet(batch)+" (UID BODY.PEEK[])", func(r client.Response) error {
		m := r.Message()
		e := entryAt(batch, mailbox.UID(m.UID))
		if e == nil || !hasBody(m, e.Size) {
			return nil
		}
		e.Content, e.Size = sha256.Sum256(m.Body), int64(len(m.Body))
		j.progress(e.Size)
		unpassed = pass(e.Size, bytes.NewReader(m.Body))
		return unpassed
	})
	lacking := slices.IndexFunc(batch, func(e mailbox.Entry) bool { return e.Content == mailbox.ContentID{} })
	if lacking >= 0 && unpassed == nil {
		return withheld{batch[lacking].UID, err}
	}
	return err
}

// hasBody allows for servers that give NIL, or an empty body, for a message that they can't read.
func hasBody(m client.Message, listedSize int64) bool {
	standsIn := len(m.Body) == 0 || bytes.EqualFold(m.Body, []byte("NIL"))
	return m.Body != nil && (!standsIn || int64(len(m.Body)) == listedSize)
}

func uidSet(batch []mailbox.Entry) string {
	if len(batch) > maxListed {
		return fmt.Sprintf("%d:%d", batch[0].UID, batch[len(batch)-1].UID)
	}
	var runs []string // they may lie far apart
	for len(batch) > 0 {
		n := 1
		for n < len(batch) && batch[n].UID == batch[n-1].UID+1 {
			n++
		}
		run := fmt.Sprint(batch[0].UID)
		if n > 1 {
			run += fmt.Sprint(":", batch[n-1].UID)
		}
		runs, batch = append(runs, run), batch[n:]
	}
	return strings.Join(runs, ",")
}
