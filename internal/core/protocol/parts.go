package protocol

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// parts is a term's reports and verdicts that are too large for one message.
type parts struct {
	// Of ours.
	bookmark   merge.Bookmark
	unanswered []uint64  // the Numbers of the parts that the peer has yet to take
	draft      *drafting // nil unless the next verdict has one
	draftBegan Moment
	promoting  bool // from the end of a draft until its verdict is acknowledged

	// Of the peer's. A report is joined whole, and a verdict is stored as it comes.
	gathered merge.Gathered
	torn     bool               // the views have some of a verdict, so a follower can't show them
	suspect  []mailbox.FolderID // found broken so far
}

func (p *parts) takeBroken() (broken []mailbox.FolderID) {
	slices.Sort(p.suspect)
	broken, p.suspect = slices.Compact(p.suspect), nil
	return broken
}

// maySendPart reports whether the next part of our views can leave.
func (a *Account) maySendPart() bool { return a.ready() && a.roomForPart() }

func (a *Account) roomForPart() bool {
	size := a.sizes()
	windows := 2
	if a.place.role == Leading {
		windows = 8 // the follower answers only once it has synced, and neither side should stand idle meanwhile
	}
	return len(a.unanswered)*size.part < windows*size.window
}

// sendPart sends one that is not the last, as the next message's report or verdict.
func (a *Account) sendPart(part *merge.Views, as **merge.Views) {
	if len(part.Folders) > 0 {
		*as, a.next.More, a.due = part, true, true
		a.speak()
		a.unanswered = append(a.unanswered, a.numbered)
	}
	a.unfinished = a.maySendPart()
}

// confess sends the views of an old disk, while it still has them; see Suspect.
func (a *Account) confess() {
	if a.setting.Snapshots && len(a.Ledger.Touched) == 0 {
		return
	}
	var bookmark merge.Bookmark
	for last := false; !last; {
		var part *merge.Views
		part, last = a.Rules.NextPart(&bookmark, a.sizes().part, false)
		a.emit(Message{Report: part, More: !last})
	}
}
