package imapimport

import (
	"bytes"
	"cmp"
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

// maxListed is how many UIDs, or runs of them, a command names.
const maxListed = 100

const description = "(UID FLAGS INTERNALDATE RFC822.SIZE)"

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
	var mentioned []mailbox.UID // in news of a change of flags, which can come at any time (RFC 9051, section 7.5.2)
	answered := map[uint32]bool{}
	leftOut := map[uint32]bool{}
	visit := func(r client.Response) error {
		m, size := r.Message(), sizeIn(r)
		switch {
		case m.UID == 0:
		case slices.Contains(f.unreadable, mailbox.UID(m.UID)):
			answered[m.Seq], leftOut[m.UID] = true, true
			in.Next = max(in.Next, mailbox.UID(m.UID)+1)
		case m.Date == "" && size == 0:
			mentioned = append(mentioned, mailbox.UID(m.UID))
		default:
			answered[m.Seq] = true
			entries = append(entries, j.entryOf(f, m, size))
			in.Next = max(in.Next, mailbox.UID(m.UID)+1)
		}
		return nil
	}
	for _, command := range describing(f.unreadable) {
		err = cmp.Or(err, j.source.fetch(command, visit))
	}
	for seq := uint32(1); seq <= status.Messages; seq++ {
		if !answered[seq] { // it would be taken as deleted
			return nil, fmt.Errorf("after %d of its %s, %w", seq-1, amount.Count(status.Messages, "message"), j.blame(f, seq, err))
		}
	}
	slices.SortStableFunc(entries, func(x, y mailbox.Entry) int { return byUID(x, y.UID) })
	entries = slices.CompactFunc(entries, func(x, y mailbox.Entry) bool { return x.UID == y.UID })
	unlisted := slices.ContainsFunc(mentioned, func(uid mailbox.UID) bool { return entryAt(entries, uid) == nil })
	if err != nil || unlisted || len(entries)+len(leftOut) < int(status.Messages) {
		return nil, errors.Join(errChanged, err)
	}
	return entries, nil
}

// describing returns the commands that describe all messages, and ask nothing but the UID of some.
func describing(except []mailbox.UID) (commands []string) {
	if len(except) == 0 {
		return []string{"UID FETCH 1:* " + description}
	}
	from := mailbox.UID(1)
	for _, uid := range except {
		if from < uid {
			commands = append(commands, fmt.Sprintf("UID FETCH %d:%d %s", from, uid-1, description))
		}
		from = uid + 1
	}
	// A "*" would take in the last message, even if that is below from.
	return append(commands, fmt.Sprintf("UID FETCH %d:4294967295 %s", from, description), "UID FETCH "+uidList(except)+" (UID)")
}

func sizeIn(r client.Response) int64 { return int64(r.Fields.At(0).List.Get("RFC822.SIZE").Uint()) }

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
	var err, unpassed error
	visit := func(r client.Response) error {
		m := r.Message()
		e := entryAt(batch, mailbox.UID(m.UID))
		if e == nil || !hasBody(m, e.Size) {
			return nil
		}
		e.Content, e.Size = sha256.Sum256(m.Body), int64(len(m.Body))
		j.progress(e.Size)
		unpassed = pass(e.Size, bytes.NewReader(m.Body))
		return unpassed
	}
	for _, set := range uidSets(batch) {
		err = j.source.fetch("UID FETCH "+set+" (UID BODY.PEEK[])", visit)
		if err != nil {
			break
		}
	}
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

// uidSets names just a batch's messages, as one between them may be unreadable. Servers limit a command's length (RFC 7162, section 4).
func uidSets(batch []mailbox.Entry) (sets []string) {
	var uids []mailbox.UID
	for _, e := range batch {
		uids = append(uids, e.UID)
	}
	for runs := range slices.Chunk(strings.Split(uidList(uids), ","), maxListed) {
		sets = append(sets, strings.Join(runs, ","))
	}
	return sets
}

// uidList spells UIDs that are in order.
func uidList(uids []mailbox.UID) string {
	var runs []string
	for len(uids) > 0 {
		n := 1
		for n < len(uids) && uids[n] == uids[n-1]+1 {
			n++
		}
		run := fmt.Sprint(uids[0])
		if n > 1 {
			run += fmt.Sprint(":", uids[n-1])
		}
		runs, uids = append(runs, run), uids[n:]
	}
	return strings.Join(runs, ",")
}
