package protocol

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

// resumeAfterTwoLosses resumes side a from a backup of its first disk. It returns the head of the second disk's stream too.
func resumeAfterTwoLosses(f *fork) (third *machine, head *Disk) {
	second := f.boot(f.a.emptied())
	f.link(second, f.b1)
	head = lodged(second)
	return resumed(f.boot(machine{f.backup, second.witness})), head
}

func restartBeside(f *fork, m *machine, head *Disk) *machine {
	m.sync()
	m = f.boot(*m)
	m.disk.HearLodged(head)
	return m
}

// Bug TC1.
func TestADiskThatIsResumedAfterTwoLossesGoesOnServing(t *testing.T) {
	if isolate.KnownBug(t, "TC1", "a lost disk's stream has made the resumed one old") {
		return
	}
	f := newFork(t, false)
	m, head := resumeAfterTwoLosses(f)
	if !m.disk.MayServe() {
		t.Fatal("it does not serve when it is resumed")
	}
	if !restartBeside(f, m, head).disk.MayServe() {
		t.Error("a lost disk's stream has made the resumed one old")
	}
}

// This is the advice on TC1's page.
func TestASecondResumeOutlastsALostDisksStream(t *testing.T) {
	f := newFork(t, false)
	m, head := resumeAfterTwoLosses(f)
	m = resumed(restartBeside(f, m, head))
	if d := restartBeside(f, m, head).disk; !d.MayServe() {
		t.Errorf("it is %v", d.Fill)
	}
}

// Bug TC2.
func TestACloneThatMeetsAnEmptyMachineUnseatsNobody(t *testing.T) {
	if isolate.KnownBug(t, "TC2", "the clone has unseated the real peer") {
		return
	}
	f := newFork(t, false)
	entry := seating.Entry{Record: seating.Record{Pair: f.a.disk.Pair, Term: 2}}
	entry.Seats[mailbox.A] = seating.Seat{Machine: f.a.disk.Machine, Host: "one"}
	entry.Seats[mailbox.B] = seating.Seat{Machine: f.b1.disk.Machine, Host: "two"}
	for _, m := range []*machine{f.a, f.b1} {
		TakeRecord(&m.disk, entry.Record)
		entry.Reports[m.disk.Side] = seating.Report{Machine: m.disk.Machine, Term: entry.Term, Sound: true}
	}

	clone, empty := f.boot(snapshot(f.a, f.b1)), f.newB()
	member := MemberOf(&clone.disk)
	member.Own.Host = "three"
	if _, err := Meet(clone.disk.Hello(0), empty.disk.Hello(0)); errors.Is(err, ErrCaller) {
		member.Caller = seating.Seat{Machine: empty.disk.Machine, Host: "four"}
	}
	if _, next, _ := member.Next(entry); !next.Has(mailbox.B, f.b1.disk.Machine) {
		t.Error("the clone has unseated the real peer")
	}
}

// Bug TC3.
func TestASoundDisksStreamIsReadAfterSeveralRestores(t *testing.T) {
	if isolate.KnownBug(t, "TC3", "the stream of the pair's own disk is taken for a copy's") {
		return
	}
	f := newFork(t, false)
	f.a.sync()
	f.b1.disk.PeerSeq = f.a.disk.Position().Seq
	a := f.boot(f.a.emptied())
	f.link(a, f.b1) // the pair notes where a's first run ended
	backupOfB := f.b1.disk.Clone()
	backupOfB.FindOld()

	a, b := f.boot(machine{f.backup, a.witness}), f.boot(f.b1.emptied())
	f.link(a, b) // neither knows of that end
	b = f.boot(machine{backupOfB, b.witness})
	f.link(a, b) // and now both do
	a = f.boot(*a)
	f.link(a, b)

	head := lodged(a)
	f.link(f.boot(a.emptied()), b)
	switch fate := b.disk.Judge(head, true).Fate; {
	case fate == Doubtful && head.Epochs[:1].fallsShortOf(b.disk.Gaps.Ends):
		t.Error("the stream of the pair's own disk is taken for a copy's")
	case fate != Orphaned:
		t.Errorf("its fate is %d, with the runs %v and the ends %v", fate, head.Epochs, b.disk.Gaps.Ends)
	}
}
