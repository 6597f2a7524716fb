package merge

import (
	"cmp"
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A delivery that scripts have seen may make several copies, and posts. Each is a delivery in its
// own right, whose identity derives from the first, so a retry makes none of them twice.

// maxPosts bounds an account's mail that waits for the relay. Beyond it, the MTA keeps the rest.
const maxPosts = 10_000

// ErrManyPosts defers a delivery.
var ErrManyPosts = errors.New("too much of the account's mail is waiting for the relay")

// placement is a copy, and the folder that it goes to.
type placement struct {
	mailbox.Copy
	folder mailbox.FolderID // 0 until it has been created
}

// File does what the scripts want, all in one step, and returns the folders that they named in vain.
// Like Deliver it needs no view, and a retry only supplies the body.
func (a *Account) File(delivery mailbox.ID, mail Mail, want mailbox.Filing, quota mailbox.Quota) (missing []string, err error) {
	if m := a.Delivered(delivery); m != nil {
		a.retried(m)
		return nil, nil
	}
	places := distinct(a.placements(want.Copies))
	replies := want.Reply != nil && a.Posts < maxPosts && !a.memo(want.Reply.Once.Name).Exists
	if err := a.checkFiling(quota, mail, places, replies || len(want.Redirects) > 0); err != nil {
		return nil, err
	}
	if a.Posts >= maxPosts && len(want.Redirects) > 0 {
		return nil, ErrManyPosts
	}

	for _, p := range want.Redirects {
		p.Sole = len(places) == 0
		a.post(delivery, mail, p)
	}
	if replies {
		a.post(delivery, mail, want.Reply.Post)
	}
	missing = a.makeFolders(places, quota)
	a.fileCopies(delivery, mail, distinct(places))
	// Memos come last. A peer that had one without the mail could discard that mail's next copy as a duplicate.
	if replies {
		a.remember(want.Reply.Once, delivery)
	}
	for _, r := range want.Remember {
		a.remember(r, delivery)
	}
	return missing, nil
}

// checkFiling lets posts take an account past its quota once, so that one which is full still forwards, a message at a time.
// Beyond that it takes no more, or a relay that defers or refuses would let it fill the disk.
func (a *Account) checkFiling(quota mailbox.Quota, mail Mail, places []placement, posts bool) error {
	more := mailbox.Usage{Messages: int64(len(places))}
	for _, p := range places {
		more.Bytes += mailbox.Charge(mail.Size, mailbox.KeywordBytes(p.Flags...))
	}
	switch used := a.Usage(); {
	case len(places) > 0:
		return quota.Check(used, more)
	case !posts || !quota.ExceededBy(used):
		return nil
	case a.Posts > 0:
		return mailbox.ErrQueueOverQuota
	}
	return mailbox.ErrOverQuota
}

// fileCopies numbers the copies by descending folder id. If the sides file one delivery differently, the higher
// id wins for each number (see mergeMessage), and those still descend: so no folder ends with two.
// The copy that has the delivery's own identity is logged last, so a peer that takes a retry for one has them all.
func (a *Account) fileCopies(delivery mailbox.ID, mail Mail, places []placement) {
	slices.SortFunc(places, func(x, y placement) int { return cmp.Compare(y.folder, x.folder) })
	for n, p := range slices.Backward(places) {
		mail.Flags = spellOrDrop(a.Folder(p.folder), p.Flags)
		a.deliverOnce(mailbox.Message{ID: delivery.Copied(n), Folder: p.folder}, mail)
	}
}

// spellOrDrop is spell for mail that can't be refused. That matters more than its keywords.
func spellOrDrop(f *ledger.Folder, flags []string) []string {
	if spelled, err := spell(f, flags); err == nil && mailbox.KeywordBytes(spelled...) <= mailbox.MaxKeywordBytes {
		return spelled
	}
	return slices.DeleteFunc(slices.Clone(flags), func(flag string) bool { return mailbox.KeywordBytes(flag) > 0 })
}

func (a *Account) post(delivery mailbox.ID, mail Mail, p mailbox.Post) {
	p.Charged = true
	a.deliverOnce(mailbox.Message{ID: delivery.Posted(p), Post: &p}, mail)
}

func (a *Account) deliverOnce(m mailbox.Message, mail Mail) {
	if made := a.Delivered(m.ID); made != nil {
		a.retried(made)
	} else {
		a.deliver(m, mail)
	}
}

// placements finds the folders that exist.
func (a *Account) placements(copies []mailbox.Copy) []placement {
	places := make([]placement, len(copies))
	for i, c := range copies {
		places[i] = placement{c, cmp.Or(a.FolderFor(c.Use), a.FolderNamed(c.Folder))}
	}
	return places
}

// makeFolders creates the rest, or else puts INBOX in their place.
func (a *Account) makeFolders(places []placement, quota mailbox.Quota) (missing []string) {
	for i := range places {
		p := &places[i]
		if p.folder == 0 && p.Create && quota.CheckNames(a.Usage()) == nil {
			p.folder = a.createForScript(p.Copy)
		}
		if p.folder == 0 {
			p.folder, missing = mailbox.InboxID, append(missing, p.Folder)
		}
	}
	return missing
}

// createForScript returns 0 if the folder can't be made. It subscribes, or many clients would never show the
// mail. An old disk may take a folder for new that isn't, so any client's word on the subscription wins.
func (a *Account) createForScript(c mailbox.Copy) mailbox.FolderID {
	id, err := a.createChild(c.Folder, c.Use, a.sharedValidity)
	if name := a.Name(c.Folder).Fact; err == nil && !name.Subscribed {
		name.Subscribed, name.Changed = true, a.justAbove(name.Changed)
		a.recordName(name, ours)
	}
	return id
}

// distinct leaves one copy for each folder, with the flags of all.
func distinct(places []placement) (kept []placement) {
	for _, p := range places {
		i := slices.IndexFunc(kept, func(k placement) bool { return k.folder == p.folder && (p.folder != 0 || k.Folder == p.Folder) })
		if i < 0 {
			kept = append(kept, p)
		} else {
			kept[i].Flags, kept[i].Create = slices.Concat(kept[i].Flags, p.Flags), kept[i].Create || p.Create
		}
	}
	return kept
}

// FolderFor returns a folder with a special use, by the facts, or 0.
func (a *Account) FolderFor(use string) mailbox.FolderID {
	if use == "" {
		return 0
	}
	for _, f := range a.Folders() {
		if f.Fact.Exists && f.Fact.Use == use {
			return f.ID()
		}
	}
	return 0
}

// memo returns a memo that has not lapsed. Its text is the delivery that made it.
func (a *Account) memo(name string) mailbox.Note {
	n := a.Note(mailbox.NoteKey{Kind: mailbox.Memo, Name: name})
	n.Exists = n.Exists && a.Self.Now.Unix() < n.Until
	return n
}

// Remembers reports whether another delivery has left a memo. A retry is never the duplicate of its own first attempt.
func (a *Account) Remembers(name string, delivery mailbox.ID) bool {
	n := a.memo(name)
	return n.Exists && (n.Text != delivery.String() || a.Message(delivery) != nil)
}

func (a *Account) remember(r mailbox.Remembrance, delivery mailbox.ID) {
	if r.Seconds <= 0 {
		return
	}
	n := a.memo(r.Name)
	if !n.Exists {
		n.Exists, n.Text = true, delivery.String()
	}
	n.Until = a.Self.Now.Unix() + r.Seconds
	a.writeNote(n)
}

// DuePost returns a post if it is waiting, and is this side's to send. The side that took the delivery
// sends it, so the two never race. The other does only once the operator has declared that one gone.
func (a *Account) DuePost(id mailbox.ID) *ledger.Message {
	m := a.Message(id)
	if m == nil || m.Post == nil || m.Lost() || m.Arrived.Side() != a.Self.Side && !a.Self.PeerGone {
		return nil
	}
	return m
}

// CalledOff reports whether a post is a reply that must not be sent, as its scripts have turned out to be out of date.
func (a *Account) CalledOff(p *mailbox.Post) bool {
	return p.Scripts != "" && p.Scripts != a.ScriptsDigest()
}

// EndPost deletes a post that the relay has taken, or refused for good. Refused mail that is
// nowhere else goes to INBOX, in the room that the post took; EndPost reports whether it did.
func (a *Account) EndPost(id mailbox.ID, refused bool) (returned bool) {
	m := a.Message(id)
	if m == nil || m.Post == nil {
		return false
	}
	if returned = refused && m.Post.Sole; returned {
		a.deliverOnce(mailbox.Message{ID: id.Returned(), Folder: mailbox.InboxID}, Mail{Content: m.Content, Size: m.Size, Date: m.Date})
	}
	if a.CalledOff(m.Post) { // the new scripts may answer that sender's next mail
		a.writeNote(mailbox.Note{NoteKey: mailbox.NoteKey{Kind: mailbox.Memo, Name: m.Post.Memo}})
	}
	a.bury(m)
	return returned
}
