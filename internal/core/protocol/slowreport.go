package protocol

import "twinbox.dev/twinbox/internal/core/merge"

// When both sides have shown numbers apart, neither shows any until they have joined. If one has a slow disk, the other's
// clients must not wait for that disk sync after sync. So the slow side
//
//   - shows nothing more once the peer is ready to link, so that its views are durable when the link opens, or one sync later;
//   - loses a tie, as its verdict would have to be synced;
//   - sends its report with its bid, ahead of the mail that it has taken since and has yet to sync.
//
// If it leads after all, the peer ignores that report. See journal/bugs/SW1-a-meeting-with-a-slow-disk-takes-a-third-sync.md.

// pace breaks a tie.
func (b *Bid) pace() int {
	if b.Slow {
		return 0
	}
	return 1
}

// shown is the last commit that a report would rest on. Later ones have only added to our log.
type shown commit

// changedViews reports whether the step is such a commit.
func (s *step) changedViews(now progress) bool {
	return s.loud || now.revision != s.began.revision || now.mark != s.began.mark
}

// reportAhead follows our bid. It does nothing if the report is long, or rests on this step.
func (s shown) reportAhead(a *Account) {
	rests := commit{s.ticket, max(s.own, a.durable)}
	plain := a.sound() && !a.Rules.OwesResupply() && !a.Rules.OwesCopies()
	if !a.ours.Slow || !plain || !a.onlyAddsAfter(rests.own) {
		return
	}
	report, whole := a.Rules.NextPart(new(merge.Bookmark), a.sizes().part, false)
	if !whole || a.step.changedViews(a.progress()) {
		return
	}
	if rests.send(a); a.sent < rests.own {
		return
	}
	a.joinUp()
	a.emit(Message{Report: report, early: true, Ticket: s.ticket})
	a.reportedAhead, a.exported = true, true
}
