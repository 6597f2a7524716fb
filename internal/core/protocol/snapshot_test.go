package protocol

import (
	"math"
	"reflect"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// bySnapshot is the rig's Setting.Snapshots.
var bySnapshot bool

func useSnapshots(t *testing.T) {
	bySnapshot = true
	t.Cleanup(func() { bySnapshot = false })
}

func (s *server) freeze() {
	switch {
	case !s.account.SendsSnapshot():
		s.frozen = nil
	case s.frozen == nil:
		s.kv.Sync()
		s.frozen = ledger.Open(s.kv.Survivor(0), 0)
	}
}

func TestTheStoriesOfLostDisksHoldWithSnapshots(t *testing.T) {
	useSnapshots(t)
	for name, story := range map[string]func(*testing.T){
		"a body that it lacked":       TestAUIDWhoseBodyALostDiskLackedIsNotShownAgain,
		"a body that has not crossed": TestAnOldDiskForgetsNoMailWhoseBodyHasNotCrossed,
		"a late rebuild":              TestALateRebuildStillPinsTheDeliveriesFromBeforeIt,
		"a late salvage":              TestALateSalvageStillPinsTheDeliveriesFromBeforeIt,
		"a move":                      TestAUIDThatALostDiskHadMovedAwayIsNotShownAgain,
		"a hand-over that is cut":     TestAHandOverThatIsCutRenumbersNothingThatHasLeft,
		"a rescue":                    TestARescueBehindAFullWindowOutlastsItsDisk,
	} {
		t.Run(name, story)
	}
}

const deepInbox = 1000

// lostDisk returns a pair whose side 1 is empty, and what side 0 has shown.
func lostDisk() (pair [2]*server, shown []mailbox.Entry) {
	pair = [2]*server{newServer(0), newServer(1)}
	pair[0].step(func() {
		mail := merge.Mail{Content: mailbox.ContentID{1}, Size: 1000, Flags: []string{"$Important", mailbox.Seen}}
		for i := range deepInbox {
			_ = pair[0].account.Rules.Deliver(mailbox.ID{byte(i), byte(i >> 8), 1}, mail, "", mailbox.Quota{}) // there is no quota to refuse it
		}
	})
	exchange(pair, math.MaxInt, func(int, []byte) {})
	pair[1] = newServer(1)
	noteOld(pair[1], pair[0])
	return pair, inboxOf(pair[0].account)
}

// finish rebuilds the pair on a new link, and counts what crosses.
func finish(pair [2]*server) (extracts, changes, entries int) {
	exchange(pair, math.MaxInt, func(_ int, data []byte) {
		m := decode(data)
		changes += len(m.Changes)
		if m.Extract != nil {
			extracts++
		} else {
			entries += m.Size() - 1 - len(m.Changes)
		}
	})
	return extracts, changes, entries
}

func TestASnapshotThatIsCutIsSentAgainOnlyIfItWasNotInstalled(t *testing.T) {
	useSnapshots(t)
	for crossed, done := 0, false; !done; crossed++ {
		pair, shown := lostDisk()
		exchange(pair, crossed, func(int, []byte) {})
		installed := pair[1].account.sound()
		done = pair[0].account.Settled()
		if held := pair[1].account.Ledger.Messages; !installed && held > 0 {
			t.Errorf("after %d messages it holds %d of a snapshot", crossed, held)
		}
		if extracts, changes, entries := finish(pair); changes+entries > 0 || installed != (extracts == 0) {
			t.Errorf("after %d messages, with installed=%v, the next link took %d extracts, %d changes and %d entries", crossed, installed, extracts, changes, entries)
		}
		for side, s := range pair {
			if !reflect.DeepEqual(inboxOf(s.account), shown) || !s.account.clean() {
				t.Errorf("after %d messages, side %d ends with another inbox, or owes something", crossed, side)
			}
		}
	}
}

func TestASideThatIsResumedInTheMiddleOfASnapshotStillGetsAllTheMail(t *testing.T) {
	useSnapshots(t)
	pair, _ := lostDisk()
	exchange(pair, 4, func(int, []byte) {})
	if !pair[0].account.Ledger.SnapshotOwed || pair[1].account.sound() {
		t.Fatal("the story needs the snapshot to be under way")
	}
	pair[1].self.Fill = merge.Resumed
	pair[1].alone(func() {})
	finish(pair)
	if got := len(inboxOf(pair[1].account)); got != deepInbox {
		t.Errorf("it shows %d messages", got)
	}
}

// The peer stores it after it has taken the snapshot, and says so before the last extract.
func TestMailThatCrossesDuringASnapshotIsStillDueForItsNumber(t *testing.T) {
	useSnapshots(t)
	pair, _ := lostDisk()
	pair[0].small = true
	connect(pair)
	var inbox [2][][]byte
	inbox[1] = pair[0].step(func() { pair[0].account.Want(false) })
	for side := 0; !pair[1].account.Settled(); side = 1 - side {
		if pair[0].account.SendsSnapshot() && pair[1].account.Ledger.Messages == 0 {
			inbox[0] = append(inbox[0], pair[1].deliver(mailbox.ID{9, 9, 9})...)
		}
		for ; len(inbox[side]) > 0; inbox[side] = inbox[side][1:] {
			inbox[1-side] = append(inbox[1-side], pair[side].receive(decode(inbox[side][0]))...)
		}
	}
	var shown int
	pair[1].alone(func() { shown = len(inboxOf(pair[1].account)) })
	if shown != deepInbox+1 {
		t.Errorf("alone, it shows %d messages", shown)
	}
}

func TestADamagedAccountIsRebuiltThroughTheLog(t *testing.T) {
	useSnapshots(t)
	for name, harm := range map[string]func(s *server, entries []string){
		"an entry is missing": func(s *server, entries []string) { s.kv.Delete([]byte(entries[7])) },
		"an entry is wrong":   func(s *server, entries []string) { s.kv.Set([]byte(entries[7]), s.kv.Get([]byte(entries[8]))) },
	} {
		pair, _ := lostDisk()
		sound := pair[0]
		harm(sound, sound.kv.Keys(string(ledger.EntryKey)))
		sound.account = Open("u", sound.kv, sound.self.Base, sound.Side)
		if extracts, changes, _ := finish(pair); extracts == 0 || changes < deepInbox {
			t.Errorf("if %s, %d extracts and %d changes cross", name, extracts, changes)
		}
		if got := inboxOf(pair[1].account); len(got) != deepInbox || !reflect.DeepEqual(got, inboxOf(sound.account)) {
			t.Errorf("if %s, the new side shows %d messages, or others than its peer", name, len(got))
		}
	}
}

// Bug S55. All the mail came by way of the lost disk, so the sound side's log has no line of its own.
func TestAClientThatAwaitsASnapshotIsAdmittedOnceItIsInstalled(t *testing.T) {
	useSnapshots(t)
	pair := [2]*server{newServer(0), newServer(1)}
	pair[1].deliver(mailbox.ID{1})
	finish(pair)
	pair[1] = newServer(1)
	noteOld(pair[1], pair[0])
	command, admitted := new(Command), false
	exchangeWith(pair, 100, func(int, []byte) {}, func(s *server, _ int) [][]byte {
		if s == pair[0] {
			return nil
		}
		return s.step(func() { admitted = s.account.Admit(&Call{Command: command}, func() {}) })
	})
	if !admitted {
		t.Error("it still waits, and the sides have nothing more to say")
	}
}

// Bug S56. Between links the sound side's clients delete mail whose entry has crossed, and mail whose entry has not.
func TestARebuildsVerdictGoesOnWhereItBrokeOff(t *testing.T) {
	pair, shown := lostDisk()
	sound, rebuilt := pair[0], pair[1]
	sound.small = true
	for links := 0; !rebuilt.account.Settled(); links++ {
		if links == 50 {
			t.Fatalf("not rebuilt after %d links", links)
		}
		exchange(pair, 30, func(int, []byte) {})
		sound.alone(func() {
			inbox := inboxOf(sound.account)
			f, _ := sound.account.Rules.OpenName(mailbox.Inbox)
			_ = sound.account.Rules.Remove(f.Ref(), []mailbox.UID{inbox[0].UID, inbox[len(inbox)-1].UID})
			shown = inboxOf(sound.account)
		})
	}
	finish(pair)
	for side, s := range pair {
		if !reflect.DeepEqual(inboxOf(s.account), shown) || s.account.Repairs > 0 {
			t.Errorf("side %d ends with another inbox, or after %d repairs", side, s.account.Repairs)
		}
	}
}
