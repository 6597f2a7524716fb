package protocol

import (
	"maps"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
)

const hour = 60 * 60

// snapshot returns how to put side 0 back to now, after the time that has passed by then. A copy of its files can tell that it is one.
func (p *limited) snapshot(copied bool) (rollBack func()) {
	s, m, at := p.servers[0], p.machines[0], p.now
	kv := p.kvs[0]
	then := pagedKV{items: maps.Clone(kv.items)}
	for _, page := range kv.pages {
		then.pages = append(then.pages, slices.Clone(page))
	}
	disk, witness := m.disk.Clone(), *m.witness
	return func() {
		witness.Copied = copied
		p.machines[0], p.servers[0] = &machine{disk: disk, witness: &witness}, newServer(0)
		p.servers[0].account = Open(s.account.name, &then, 0, p.servers[0].Side)
		p.restartAfter(0, p.now-at)
	}
}

// Bugs K107 and K108.
func TestARollbackThatLeavesASignUsesNoUIDAgain(t *testing.T) {
	for name, c := range map[string]struct {
		copied       bool
		daily, hours int
	}{
		"a copy of its files, after a burst in a quiet folder": {copied: true},
		"a snapshot of a busy folder, three weeks old":         {daily: 1000, hours: 21 * 24},
	} {
		for _, peerIsLost := range []bool{false, true} {
			p := newLimited(t, false, *shrink)
			p.take(0, max(1, c.daily))
			p.link()
			rollBack := p.snapshot(c.copied)
			p.take(0, 21_000)
			p.link()
			seen := p.inbox(0)
			p.pass(uint32(c.hours * hour))
			if rollBack(); peerIsLost {
				p.replace(1, nil)
				p.declare(0)
				p.link()
			}
			p.take(0, 1)
			if now := p.lookAlone(0); now.Validity < seen.Validity || now.Validity == seen.Validity && now.Next <= seen.Next {
				t.Errorf("%s, peer lost %v: clients saw %+v, and then %+v", name, peerIsLost, seen, now)
			}
			validity := p.inbox(0).Validity
			p.restart(0)
			if p.take(0, 1); p.lookAlone(0).Validity != validity {
				t.Errorf("%s: a restart costs another UIDVALIDITY", name)
			}
		}
	}
}

func TestAnAbsenceCostsLittleIfNothingWasRolledBack(t *testing.T) {
	for name, c := range map[string]struct {
		copied, meets   bool
		messages, hours int
	}{
		"a busy folder, and a restart":            {messages: 20_000},
		"a quiet folder, and a week":              {messages: 100, hours: 7 * 24},
		"a busy one, and a week, beside its peer": {messages: 20_000, hours: 7 * 24, meets: true},
		"a copy of its files that meets its peer": {messages: 100, copied: true, meets: true},
	} {
		p := newLimited(t, false, *shrink)
		p.take(0, c.messages)
		p.link()
		seen, restart := p.inbox(0), p.snapshot(c.copied)
		p.pass(uint32(c.hours * hour))
		if restart(); c.meets {
			p.link()
		}
		if p.take(0, 1); p.lookAlone(0).Validity != seen.Validity {
			t.Errorf("%s: the folder has a new UIDVALIDITY", name)
		}
	}
}

// Bug K110.
func TestAMachineThatWasReplacedWhileItWasOffJumpsPastItsSuccessor(t *testing.T) {
	p := newLimited(t, false, *shrink)
	p.take(0, 1)
	p.link()
	repair := p.snapshot(false)
	p.declare(1)
	p.replace(0, nil)
	p.link()
	p.take(0, 5)
	p.link()
	seen := p.inbox(0)
	p.pass(2 * hour)
	repair()
	p.declare(0)
	if p.take(0, 1); p.lookAlone(0).Next <= seen.Next {
		t.Errorf("clients saw %+v, and then %+v", seen, p.inbox(0))
	}
}

func TestAnAbsenceWidensNoJumpThatAWitnessOrARegistrarVouchesFor(t *testing.T) {
	for _, registrar := range []bool{false, true} {
		p := newLimited(t, registrar, 1)
		p.take(0, 1)
		p.link()
		p.lose(1, registrar)
		p.pass(24 * hour)
		p.restartAfter(0, 24*hour)
		if p.link(); p.inbox(0).Next > 524_288+4*mailbox.BlockUIDs {
			t.Errorf("registrar %v: UIDNEXT is %d", registrar, p.inbox(0).Next)
		}
	}
}

// Bug K177.
func TestACopiedWitnessSparesNoJump(t *testing.T) {
	p := newLimited(t, false, 1)
	p.take(0, 1)
	p.link()
	p.link()
	then := *p.machines[1].witness
	then.Copied = true
	seen := p.lose(5, false)
	p.replace(1, &then)
	if p.link(); p.inbox(0).Next < seen.Next {
		t.Errorf("clients saw %+v, and then %+v", seen, p.inbox(0))
	}
}

// Bug K107. Nothing tells this from a restart.
func TestARollbackOverABurstUsesNoUIDAgain(t *testing.T) {
	if isolate.KnownBug(t, "K107", "clients saw") {
		return
	}
	p := newLimited(t, false, *shrink)
	p.take(0, 1)
	p.link()
	rollBack := p.snapshot(false)
	p.take(0, 5000)
	p.link()
	seen := p.inbox(0)
	p.pass(600)
	rollBack()
	p.take(0, 1)
	if now := p.lookAlone(0); now.Validity == seen.Validity && now.Next <= seen.Next {
		t.Errorf("clients saw UIDNEXT %d, and then %d", seen.Next, now.Next)
	}
}

// Bug K301.
func TestASnapshotFromBetweenTwoMachinesCountsOnNoRetirement(t *testing.T) {
	for _, rolledBack := range []bool{false, true} {
		p := newLimited(t, false, *shrink)
		p.take(0, 1)
		p.link()
		p.machines[0].disk.Retirement.PeerRetired = true
		rollBack := p.snapshot(false)
		p.replace(1, nil)
		p.link()
		p.take(0, 5)
		p.link()
		seen := p.inbox(0)
		if seen.Next > 2*mailbox.BlockUIDs {
			t.Fatalf("the successor has cost a jump, to %d", seen.Next)
		}
		if p.pass(2 * hour); rolledBack {
			rollBack()
		}
		p.replace(1, nil)
		if p.link(); p.inbox(0).Next < seen.Next {
			t.Errorf("clients saw %+v, and then %+v", seen, p.inbox(0))
		}
	}
}

// rename returns the UIDVALIDITY that side 0's folder has under its new name. Any other of that name is deleted first.
func (p *limited) rename(from, to string) (validity uint32) {
	s := p.servers[0]
	s.alone(func() {
		_ = s.account.Rules.Delete(to)
		must.Succeed(p.t, s.account.Rules.Rename(from, to))
		validity = must.Get(s.account.Rules.OpenName(to))(p.t).Validity
	})
	return validity
}

// Bugs BV1 and BV2.
func TestARestoredMachineRenamesFoldersUnderUIDValiditiesOfItsOwn(t *testing.T) {
	p := newLimited(t, false, *shrink)
	p.take(0, 1)
	p.link()
	p.pass(30 * 24 * hour)
	p.rename("Trash", "X")
	p.link()
	rollBack := p.snapshot(true)
	first := p.rename("Sent", "X")
	rollBack()
	if second := p.rename("Junk", "X"); second <= first {
		t.Errorf("X had the UIDVALIDITY %d, and has %d", first, second)
	}
	p.take(0, 1)
	p.lookAlone(0)
	if last := p.rename("X", "Y"); last-first > merge.ValidityJump/2 {
		t.Errorf("the counter has gone from %d to %d, which the peer's jump may not clear", first, last)
	}
}
