package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/merge"
)

// lodged has a machine answer alone, and returns its stream's head.
func lodged(m *machine) *Disk {
	used(m).sync()
	return new(m.disk.Clone())
}

func stopped(m *machine) machine { return machine{m.disk.Clone(), m.witness} }

func TestWhatBecomesOfAStream(t *testing.T) {
	for name, c := range map[string]struct {
		story func(*fork) *Disk
		want  Fate
	}{
		"the peer's": {func(f *fork) *Disk { return lodged(f.a) }, Unneeded},
		"the peer's, after a restart that the link has yet to notice": {func(f *fork) *Disk { return lodged(f.boot(*f.a)) }, Unneeded},
		"our own": {func(f *fork) *Disk {
			defer f.b1.disk.DeclarePeerGone(1)
			return lodged(f.b1)
		}, Unneeded},
		"of a machine that is declared gone": {func(f *fork) *Disk {
			defer f.b1.disk.DeclarePeerGone(1)
			return lodged(f.boot(*f.a))
		}, Orphaned},
		"of a disk that was replaced": {func(f *fork) *Disk {
			head := lodged(f.a)
			f.link(f.boot(f.a.emptied()), f.b1)
			return head
		}, Orphaned},
		"of a machine that restarted, and went back to a snapshot": {func(f *fork) *Disk {
			earlier := snapshot(f.a, f.b1)
			head := lodged(f.boot(*f.a))
			f.link(f.boot(earlier), f.b1)
			return head
		}, Orphaned},
		"of a rollback that nobody noticed": {func(f *fork) *Disk {
			earlier := stopped(f.a)
			head := lodged(f.a)
			f.link(f.boot(earlier), f.b1)
			return head
		}, Orphaned},
		"of a clone": {func(f *fork) *Disk { return lodged(f.boot(snapshot(f.a, f.b1))) }, Doubtful},
		"of a clone of an idle server": {func(f *fork) *Disk {
			clone := f.boot(stopped(f.a))
			f.a.sync()
			f.b1.disk.PeerSynced = f.a.disk.Position().Seq
			return lodged(clone)
		}, Doubtful},
		"of a clone of a stopped server": {func(f *fork) *Disk {
			head := lodged(f.boot(stopped(f.a)))
			f.link(f.boot(*f.a), f.b1)
			return head
		}, Doubtful},
		"of such a clone that was admitted": {func(f *fork) *Disk {
			clone := f.boot(stopped(f.a))
			head := lodged(clone)
			f.link(f.boot(*f.a), f.b1)
			clone.disk.Yield(&f.b1.disk, 77, Admitted)
			clone.sync()
			f.link(clone, f.b1)
			return head
		}, Spent},
		"of a restored disk that is alive": {func(f *fork) *Disk {
			restored := f.sameA()
			head := new(restored.disk.Clone())
			f.link(restored, f.b1)
			return head
		}, Spent},
		"of a resumed disk that was lost in turn": {func(f *fork) *Disk {
			head := lodged(resumed(f.newA()))
			head.Birth = 0
			f.link(f.boot(machine{}), f.b1)
			return head
		}, Doubtful},
		"from before a gap": {func(f *fork) *Disk {
			head := lodged(f.a)
			f.b1 = f.boot(f.b1.emptied())
			f.link(f.sameA(), f.b1)
			return head
		}, Doubtful},
	} {
		f := newFork(t, false)
		head := c.story(f)
		if got := f.b1.disk.Judge(head, true).Fate; got != c.want {
			t.Errorf("a stream %s has fate %d, want %d", name, got, c.want)
		}
	}
}

// Bug SD5. The peer has gone back to before the writer's birth, so the next disk gets the same one, and the writer's run by its rebuild.
func TestAStreamIsReadThoughItsBirthWasGivenOutTwice(t *testing.T) {
	f := newFork(t, false)
	earlier := stopped(f.b1)
	f.a.disk.FindOld()
	f.link(f.a, f.b1)
	head := lodged(f.a)
	a, b := f.boot(machine{}), f.boot(earlier)
	if f.link(a, b); b.disk.PeerBirth != head.Birth {
		t.Fatalf("the births are %d and %d", head.Birth, b.disk.PeerBirth)
	}
	if b.disk.Judge(head, true).Fate == Unneeded || !b.disk.MayDrop(head, true) {
		t.Error("nobody reads the stream, or drops it")
	}
}

func TestWhoMayDropAStream(t *testing.T) {
	f := newFork(t, false)
	head := lodged(f.a)
	if f.a.disk.MayDrop(head, false) || !f.a.disk.MayDrop(head, true) || f.b1.disk.MayDrop(head, true) {
		t.Error("only its writer may drop a live disk's stream, and only on a link")
	}
	restored := f.sameA()
	if err := meeting(restored, f.b1); err != nil || f.b1.disk.MayDrop(head, true) {
		t.Errorf("a lost disk's stream may go before the rebuild has ended (%v)", err)
	}
	f.link(restored, f.b1)
	if restored.disk.MayDrop(head, true) || !f.b1.disk.MayDrop(head, true) {
		t.Error("only its reader may drop a lost disk's stream")
	}
}

func TestAStandInFindsOnlyAnOldDiskOld(t *testing.T) {
	for name, c := range map[string]struct {
		story func(*fork) (starts machine, head *Disk)
		old   bool
	}{
		"a restart": {func(f *fork) (machine, *Disk) {
			head := lodged(f.a)
			return *f.a, head
		}, false},
		"a snapshot":                       {func(f *fork) (machine, *Disk) { return stopped(f.a), lodged(f.a) }, true},
		"a snapshot from before a restart": {func(f *fork) (machine, *Disk) { return stopped(f.a), lodged(f.boot(*f.a)) }, true},
		"the original of a clone": {func(f *fork) (machine, *Disk) {
			head := lodged(f.boot(snapshot(f.a, f.b1)))
			return *f.a, head
		}, false},
		"the original of a stopped clone, once it has linked again": {func(f *fork) (machine, *Disk) {
			head, original := lodged(f.boot(stopped(f.a))), f.boot(*f.a)
			f.link(original, f.b1)
			return *original, head
		}, false},
		"a new disk that got the birth of a lost one": {func(f *fork) (machine, *Disk) {
			head, second := lodged(halfMet(f, f.boot(machine{}))), f.boot(machine{})
			f.link(second, f.b1)
			return *second, head
		}, false},
	} {
		f := newFork(t, false)
		m, head := c.story(f)
		d := f.boot(m).disk
		if d.HearLodged(head); (d.Fill == merge.Old) != c.old {
			t.Errorf("%s is %v", name, d.Fill)
		}
	}
}

func TestASideKeepsAStreamOfItsOwnThatNobodyElseWillRead(t *testing.T) {
	f := newFork(t, false)
	head, successor := lodged(f.a), f.boot(f.a.emptied())
	f.link(successor, f.b1)
	d := &successor.disk
	if d.JudgeOwn(head).Fate != Unneeded || d.JudgeUnreadable(f.b1.disk.Side).Fate != Unneeded {
		t.Error("a stream is kept though the peer can see to it")
	}
	if d.DeclarePeerGone(1); d.JudgeOwn(head).Fate != Doubtful || d.JudgeUnreadable(f.b1.disk.Side).Fate != Doubtful {
		t.Error("a stream is passed over though the peer is gone")
	}
}
