package imapimport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/support/amount"
)

// A later run goes by UIDs, which is right only while the source goes forward. One that lags, or was put back from a backup,
// lacks mail that nobody has deleted, and gives new mail UIDs that a run has seen. One that has rebuilt its index has the same mail
// under other numbers. Where the numbers are in doubt the messages' bytes decide, and where those can't, the operator does.

// local is what the pair has under a name.
type local struct {
	merge.Packed // zero if there is no such folder
	subscribed   bool
	last         mailbox.Arrival
	account      *merge.Parcel
	// untouched reports whether the folder is as the last run left it.
	untouched func() bool
}

func find(have *merge.Parcel, name string) local {
	here := local{account: have}
	if i := slices.IndexFunc(have.Names, func(n mailbox.Name) bool { return n.Name == name }); i >= 0 {
		here.subscribed, here.last = have.Names[i].Subscribed, have.Names[i].Arrival
	}
	if i := slices.IndexFunc(have.Folders, func(p merge.Packed) bool { return p.Name == name }); i >= 0 {
		here.Packed = have.Folders[i]
	}
	here.untouched = sync.OnceValue(func() bool {
		return here.Name != "" && merge.AsImported(here.View, here.last, func() []mailbox.Entry { return here.Entries })
	})
	return here
}

// imported returns the entries that have the source's UIDs.
func (l local) imported() []mailbox.Entry {
	if l.Validity != l.last.Validity {
		return nil
	}
	return below(l.Entries, l.last.Next)
}

func below(entries []mailbox.Entry, uid mailbox.UID) []mailbox.Entry {
	n, _ := slices.BinarySearchFunc(entries, uid, byUID)
	return entries[:n]
}

// contents counts messages by their bytes.
type contents map[mailbox.ContentID]int

func (c contents) add(entries []mailbox.Entry) {
	for _, e := range entries {
		c[e.Content]++
	}
}

// without returns the entries that c has no match for. Each match is used up.
func (c contents) without(entries []mailbox.Entry) (rest []mailbox.Entry) {
	for _, e := range entries {
		if c[e.Content]--; c[e.Content] < 0 {
			rest = append(rest, e)
		}
	}
	return rest
}

// counted reports whether the last run's census covers all that has come from the source.
func (l local) counted() bool { return l.last.Source != "" && !l.last.Strayed }

// inPlace reports whether all that the last run counted is still here, under the source's UIDs.
func (l local) inPlace() bool {
	return l.counted() && l.last.Next >= l.last.Repeats && len(l.imported()) == int(l.last.Count)
}

// displaced returns the messages that have the bytes of some of the source's, and whose identities show that they
// were imported to a name's folder, though they aren't there under the source's UIDs. Each is under the name of the folder that has it.
func (l local) displaced(name string, theirs []mailbox.Entry) map[string][]mailbox.Entry {
	imported, sought, found := l.imported(), contents{}, map[string][]mailbox.Entry{}
	sought.add(theirs)
	guesses := 1 << 24 // some seconds' work; what is not found by then is taken for a copy
	var previous mailbox.UID
	cameAs := func(e mailbox.Entry, uid mailbox.UID) bool {
		guesses--
		if entryAt(imported, uid) != nil || e.Message != mailbox.ImportedID(name, l.last.Validity, uid, e.Content) {
			return false
		}
		previous = uid
		return true
	}
	for _, f := range l.account.Folders {
		if f.Name == name {
			f.Entries = f.Entries[len(imported):]
		}
		for _, e := range f.Entries {
			if f.Name == "" || sought[e.Content] == 0 {
				continue
			}
			came := cameAs(e, e.UID) || cameAs(e, previous+1) // as after a rename, or among many that were renumbered
			for above := l.last.Next; !came && above > 1 && guesses > 0; above-- {
				came = cameAs(e, above-1)
			}
			if came {
				found[f.Name] = append(found[f.Name], e)
				sought[e.Content]--
			}
		}
	}
	return found
}

// straysAmong is strays for some of the source's messages, which have been read. Mail may have been
// moved away though the count is right, as that knows nothing of what the source has deleted.
func (l local) straysAmong(name string, theirs []mailbox.Entry) contents {
	all := l.strays()
	if l.inPlace() {
		for folder, entries := range l.displaced(name, theirs) {
			if folder != name {
				all.add(entries)
			}
		}
	}
	return all
}

// strays returns the messages that have numbers of ours, and may be this folder's imported mail that was renumbered or moved here.
// If all of that is still in its place, one in another folder is only a copy. So is one in a folder that still follows the source:
// nobody has moved it there, and this run may delete it.
func (l local) strays() contents {
	inPlace, all := l.inPlace(), contents{}
	for _, f := range l.account.Folders {
		if f.Name == "" || f.Name != l.Name && inPlace {
			continue
		}
		if there := find(l.account, f.Name); f.Name == l.Name || !there.untouched() {
			all.add(f.Entries[len(there.imported()):])
		}
	}
	return all
}

// identify reads the source's messages for their content ids, unless it has those.
func (j *job) identify(entries []mailbox.Entry) error {
	if !slices.ContainsFunc(entries, func(e mailbox.Entry) bool { return e.Content == mailbox.ContentID{} }) {
		return nil
	}
	return j.fetch(entries, func(_ int64, content io.Reader) error {
		_, err := io.Copy(io.Discard, content)
		return err
	})
}

// resume notes where a folder goes on under the same UIDVALIDITY, and how the messages of earlier runs have changed.
func (j *job) resume(in *merge.Import, here local, theirs []mailbox.Entry) error {
	in.From, in.Repeats = here.last.Next, here.last.Repeats
	behind := in.Next < in.From
	if behind && !j.replace {
		return refusal(fmt.Sprintf("the source is behind the last run, which saw UID %d: read the side that has it, or wait; "+
			"to delete here what it lacks, repeat with --replace", in.From-1))
	}
	old := below(theirs, in.From)
	renumbered, err := j.renumbered(here, in.Name, old)
	if err != nil {
		return err
	}
	strangers, err := j.strangers(here, renumbered.with(here.imported()), old)
	if err == nil && (behind || len(strangers) > 0 || here.endsOtherwise(old)) {
		strangers, err = j.sinceParting(here, old, strangers)
	}
	switch {
	case err != nil:
		return err
	case len(strangers) > 0 && !j.replace:
		return refusal(fmt.Sprintf("the source has a message under UID %d that the last run did not find there, as if it were behind or had been put back: "+
			"read the right server; to take that mail, and delete here what the source lacks, repeat with --replace", strangers[0].UID))
	case len(strangers) > 0:
		in.From, in.Rewinds = strangers[0].UID, true
	case behind:
		in.From, in.Rewinds = in.Next, true
	}
	if in.Rewinds {
		in.Repeats = max(in.Repeats, here.last.Next)
	} else {
		renumbered.follow(in, old)
	}
	for _, e := range here.imported() {
		switch now := entryAt(theirs, e.UID); {
		case now == nil, entryAt(strangers, e.UID) != nil:
			in.Vanished = append(in.Vanished, e.UID)
		case e.UID < in.From && !slices.Equal(folded(now.Flags), folded(e.Flags)):
			in.Entries = append(in.Entries, *now)
		case e.UID < in.From && now.ModSeq > e.ModSeq && here.untouched(): // its flags have changed and changed back, which a client may have seen half of
			in.Entries = append(in.Entries, *now)
		}
	}
	// The server counts only what it leaves out for mail that has the source's UIDs.
	if gone := int(here.last.Count) - len(old); gone > 0 && len(in.Vanished) == 0 && !here.untouched() && len(here.imported()) < len(here.Entries) {
		j.notef("%s is in use here, so it keeps what it has of %s that the source has deleted", in.Name, amount.Count(gone, "message"))
	}
	return nil
}

func folded(flags []string) []string {
	return slices.Sorted(slices.Values(strings.Fields(strings.ToLower(strings.Join(flags, " ")))))
}

// strangers returns those of the source's old messages that no run has brought, or that one has seen deleted.
// imported is what we have of them, under the source's UIDs.
func (j *job) strangers(here local, imported, old []mailbox.Entry) ([]mailbox.Entry, error) {
	reused, err := j.lastDiffers(old, imported)
	if err != nil {
		return nil, err
	}
	grown := len(old) > int(here.last.Count) // which those of a source that goes forward can't have
	suspects := slices.DeleteFunc(slices.Clone(old), func(e mailbox.Entry) bool {
		if ours := entryAt(imported, e.UID); ours != nil {
			return !reused && ours.Date == e.Date && ours.Size == e.Size
		}
		// A user may have removed it here, unless no run can have seen it.
		return !here.untouched() && (here.last.Source == "" || e.Date <= here.last.Newest && !grown)
	})
	if len(suspects) == 0 {
		return nil, nil
	}
	if err := j.identify(suspects); err != nil {
		return nil, err
	}
	var found []mailbox.Entry
	strays := here.strays()
	for _, e := range suspects {
		strange := strays[e.Content] == 0
		if ours := entryAt(imported, e.UID); ours != nil {
			if strange, err = j.differs(e, *ours); err != nil {
				return nil, err
			}
		}
		if strange {
			found = append(found, e)
		}
	}
	return found, nil
}

// endsOtherwise reports whether the last of the source's old messages is one that the last run did not find there.
func (l local) endsOtherwise(old []mailbox.Entry) bool {
	if len(old) == 0 || l.last.Last == 0 {
		return false
	}
	e := old[len(old)-1]
	return e.UID > l.last.Last || e.UID == l.last.Last && e.Date != l.last.LastDate
}

// sinceParting adds to the strangers of a source that has gone back. It may have reused any UID above the last that both
// have alike, and for mail of any date, as by a MOVE. So what we lack of those can't be taken for deleted here.
func (j *job) sinceParting(here local, old, strangers []mailbox.Entry) ([]mailbox.Entry, error) {
	if len(strangers) > 0 {
		old = below(old, strangers[0].UID)
	}
	imported, parted := here.imported(), len(old)
	for parted > 0 && entryAt(imported, old[parted-1].UID) == nil {
		parted--
	}
	doubted := slices.Clone(old[parted:])
	if err := j.identify(doubted); err != nil {
		return nil, err
	}
	strays := here.strays()
	return append(slices.DeleteFunc(doubted, func(e mailbox.Entry) bool { return strays[e.Content] > 0 }), strangers...), nil
}

// differs reports whether a message that has been read is another than ours of that UID. Some servers put
// a message together anew for each FETCH. Its bytes then tell nothing, and a second reading shows that.
func (j *job) differs(theirs, ours mailbox.Entry) (bool, error) {
	if theirs.Content == ours.Content || theirs.Date != ours.Date {
		return theirs.Content != ours.Content, nil
	}
	again := []mailbox.Entry{{UID: theirs.UID, Size: theirs.Size}}
	err := j.identify(again)
	return again[0].Content == theirs.Content, err
}

// lastDiffers reads the last message that both have under one UID. A source that is put back reuses all UIDs from some point on,
// so that one tells even where dates and sizes don't.
func (j *job) lastDiffers(theirs, ours []mailbox.Entry) (bool, error) {
	for _, e := range slices.Backward(theirs) {
		if same := entryAt(ours, e.UID); same != nil {
			last := []mailbox.Entry{e}
			switch err := j.identify(last); {
			case errors.Is(err, errChanged): // we have it, so it doesn't matter that the source has lost it
				return false, nil
			case err != nil:
				return false, err
			}
			return j.differs(last[0], *same)
		}
	}
	return false, nil
}

// restart is for a folder that has another UIDVALIDITY at the source than it had. If nothing has changed here it is
// replaced, which must lose no mail. Otherwise ours stays, and the rest is added, which must bring back no deleted mail.
func (j *job) restart(in *merge.Import, here local, theirs []mailbox.Entry) error {
	if in.Replaces = here.untouched(); in.Replaces && here.Messages == 0 {
		return nil
	}
	if err := j.identify(theirs); err != nil {
		return err
	}
	there := contents{}
	there.add(theirs)
	lost := len(there.without(here.Entries))
	if in.Replaces {
		switch {
		case lost > 0 && !j.replace:
			return refusal(fmt.Sprintf("the source's folder has a new UIDVALIDITY, and lacks %s of ours; to delete that here, repeat with --replace", amount.Count(lost, "message")))
		case lost > 0:
			j.Changes += lost
			j.notef("%s has a new UIDVALIDITY at the source, and is replaced by that folder, which lacks %s", in.Name, amount.Count(lost, "message"))
		}
		return nil
	}
	if lost == 0 {
		in.Matched = merge.SumOf(here.Entries)
	}
	in.Repeats = in.Next
	ours := here.straysAmong(in.Name, theirs)
	ours.add(here.imported())
	unmatched := len(ours.without(theirs))
	if unmatched > 0 && !j.replace && !here.allFound(in.Name, theirs) {
		return refusal(fmt.Sprintf("the source's folder has a new UIDVALIDITY, and %s that may be new or may have been deleted here; to take that mail, repeat with --replace",
			amount.Count(unmatched, "message")))
	}
	return nil
}

// allFound reports whether as many of the source's messages are here as the last run counted, so that none was deleted here.
// One that has a number of ours may be a copy of new mail, so it counts only if its identity shows that it was imported to this folder.
func (l local) allFound(name string, theirs []mailbox.Entry) bool {
	kept := contents{}
	kept.add(l.imported())
	rest := kept.without(theirs)
	found := len(theirs) - len(rest)
	for _, entries := range l.displaced(name, rest) {
		found += len(entries)
	}
	return l.counted() && found >= int(l.last.Count)
}

// prepareToDelete is for a folder that the source doesn't list. It refuses if the source may be from before that was made,
// which one that still has the subscription is not. Even so, a folder that the source has lost looks just like one
// that its user has deleted. So it saves the mail, and says where, unless all of that is in other folders, as after a rename.
func (j *job) prepareToDelete(ctx context.Context, f folder, here local) (saved string, err error) {
	if !here.untouched() || here.Messages == 0 {
		return "", nil
	}
	now, err := j.have(ctx)
	if err != nil {
		return "", err
	}
	elsewhere := contents{}
	for _, other := range now.Folders {
		if j.listed[other.Name] {
			elsewhere.add(other.Entries)
		}
	}
	lost, doubt := len(elsewhere.without(here.Entries)), "has nothing newer than the last run, so it may be behind"
	if j.advanced {
		doubt = "shows no sign of ever having had it, so it may have been put back"
	}
	if lost == 0 {
		return "", nil
	}
	if likelyDeleted := j.replace || f.subscribed || j.advanced && (j.public || j.onceHad(here, now)); !likelyDeleted {
		return "", refusal(fmt.Sprintf("the source lacks the folder, and %s: read the right server; to delete %s here, repeat with --replace",
			doubt, amount.Count(lost, "message")))
	}
	if saved, err = j.save(ctx, f.here, nil); err != nil {
		return "", fmt.Errorf("the source lacks the folder, but it stays, as its mail couldn't be saved first: %w; see --save-in", err)
	}
	return saved, nil
}

// saveVanished saves the messages that in is about to delete. A source that has lost one, or was put back and
// has since given its UID to mail that is gone too, gives the same answers as one whose user has deleted it.
func (j *job) saveVanished(ctx context.Context, in *merge.Import, here local, theirs []mailbox.Entry) error {
	uids := slices.Concat(in.Vanished, in.Removed)
	if in.Replaces {
		there := contents{}
		there.add(theirs)
		uids = uidsOf(there.without(here.Entries))
	}
	if !here.untouched() || len(uids) == 0 {
		return nil
	}
	count := amount.Count(len(uids), "message")
	saved, err := j.save(ctx, in.Name, uids)
	if err != nil {
		return fmt.Errorf("the source lacks %s, but the folder stays as it is, as that mail couldn't be saved first: %w; see --save-in", count, err)
	}
	if saved != "" {
		j.notef("saved %s of %s in %s; if the source has lost that mail, `twinbox restore account` brings it back from there", count, in.Name, saved)
	}
	return nil
}

// onceHad reports whether the source is from after a folder was made. New mail doesn't show that, as one that was put back takes mail too.
// A younger folder does, if a run found it beside this one. So does this one, under a new name.
// Only UIDVALIDITYs say which is younger, as a run may break off before an older folder, and only if the source takes them from its clock.
func (j *job) onceHad(gone local, now *merge.Parcel) bool {
	dated := !slices.ContainsFunc(now.Names, func(n mailbox.Name) bool { return j.brought(n.Arrival) && !couldBeADate(n.Arrival.Validity) })
	younger, reused := false, false
	for _, n := range now.Names {
		switch other := n.Arrival; {
		case !j.listed[n.Name] || other.Source != j.origin:
		case other.Validity > gone.last.Validity:
			younger = younger || dated && (other.Run == gone.last.Run || other.Run > gone.last.Run && other.Joined)
		case other.Validity == gone.last.Validity:
			if other.Run > gone.last.Run && slices.ContainsFunc(find(now, n.Name).imported(), func(e mailbox.Entry) bool {
				ours := entryAt(gone.Entries, e.UID)
				return ours != nil && ours.Content == e.Content
			}) {
				return true
			}
			reused = true // the source's counter has gone back, and so may have given the younger one's number again too
		}
	}
	return younger && !reused
}

// couldBeADate reports whether a UIDVALIDITY may be the Unix time at which its folder was made, as RFC 9051, section 2.3.1.1, suggests.
func couldBeADate(validity uint32) bool {
	at := time.Unix(int64(validity), 0)
	return at.Year() >= 1995 && time.Until(at) < 24*time.Hour
}

// lacking returns the source's messages that are still to be brought.
func (j *job) lacking(in *merge.Import, here local, theirs []mailbox.Entry) ([]mailbox.Entry, error) {
	fresh := slices.Clone(theirs[len(below(theirs, in.From)):])
	repeats := below(fresh, in.Repeats)
	if err := j.identify(repeats); err != nil {
		return nil, err
	}
	if len(repeats) > 0 {
		// A run that broke off has brought some under numbers of ours, and those stand for no others of the same bytes.
		imported := here.imported()
		brought := slices.DeleteFunc(slices.Clone(below(theirs, in.From)), func(e mailbox.Entry) bool { return entryAt(imported, e.UID) != nil })
		ours := here.straysAmong(in.Name, repeats)
		for _, uid := range in.Removed { // which are about to go
			ours[entryAt(here.Entries, uid).Content]--
		}
		if len(maps.Clone(ours).without(repeats)) < len(repeats) {
			if err := j.identify(brought); err != nil {
				return nil, err
			}
			for _, e := range brought {
				ours[e.Content] = max(ours[e.Content]-1, 0)
			}
		}
		for _, e := range imported {
			if _, goes := slices.BinarySearch(in.Vanished, e.UID); e.UID >= in.From && !(goes && here.untouched()) {
				ours[e.Content]++
			}
		}
		rest := ours.without(repeats)
		in.Omits, fresh = len(rest) < len(repeats), append(rest, fresh[len(repeats):]...)
	}
	for i := range fresh {
		fresh[i].Content = mailbox.ContentID{} // it says that the bytes have been sent
	}
	return fresh, nil
}
