package protocol

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

var awaitedID = mailbox.ID{1}

func unheeded(int, []byte) {}

// eachAwaiting gives one side a message, and lets so many messages cross to a peer that has no bodies and only awaits them.
func eachAwaiting(cut int, test func(pair [2]*server, sender, taker *server)) {
	for side := range 2 {
		pair := [2]*server{newServer(0), newServer(1)}
		sender, taker := pair[side], pair[1-side]
		taker.self.Streaming, taker.self.Holds = true, func(mailbox.ContentID) bool { return false }
		sender.deliver(awaitedID)
		exchange(pair, cut, unheeded)
		test(pair, sender, taker)
	}
}

func TestAnAwaitedBodyIsSafeOnceTheWatermarkRises(t *testing.T) {
	eachAwaiting(100, func(_ [2]*server, sender, taker *server) {
		ours, theirs := sender.account.Ledger, taker.account.Ledger
		if theirs.Lacking.Messages != 0 || theirs.Missing().Messages != 1 || len(taker.kv.Manifests()) != 1 {
			t.Fatalf("the body is not just awaited: %+v", theirs.Head)
		}
		if ours.Safe != 0 || ours.PeerMisses().Messages != 1 || !sender.kv.Queued() {
			t.Errorf("the sender takes the body to have crossed: %+v", ours.Head)
		}
		taker.kv.RaiseWatermark(ledger.In)
		sender.kv.RaiseWatermark(ledger.Out)
		for _, s := range []*server{sender, taker} {
			l := ledger.Open(s.kv, 0)
			if l.Safe < l.Own || l.Missing().Messages+l.PeerMisses().Messages > 0 || s.kv.Queued() {
				t.Errorf("the account needs another step: %+v", l.Head)
			}
			if sent := s.step(func() {}); len(sent) > 0 || s.account.Ledger.Safe != l.Safe {
				t.Errorf("the account in memory sends %d messages, and is %+v", len(sent), s.account.Ledger.Head)
			}
		}
	})
}

func TestASideThatIsAloneNumbersNoMessageWhoseBodyItAwaited(t *testing.T) {
	for cut := range 8 {
		eachAwaiting(cut, func(_ [2]*server, _, taker *server) {
			m, shown := taker.account.Ledger.Message(awaitedID), history{}
			if m == nil || len(m.Places) > 0 {
				return
			}
			if shown.lookAlone(taker); len(shown[awaitedID]) > 0 {
				t.Errorf("cut after %d: a message that can't be read has got a UID", cut)
			}
			taker.self.Holds = nil
			if shown.lookAlone(taker); len(shown[awaitedID]) != 1 {
				t.Errorf("cut after %d: its body has come, and it is still hidden", cut)
			}
		})
	}
}

func TestAMessageWhoseBodyIsAwaitedIsCopiedOnlyOnceThatIsHere(t *testing.T) {
	eachAwaiting(100, func(_ [2]*server, _, taker *server) {
		copyAll := func() (err error) {
			taker.alone(func() {
				inbox, _ := taker.account.Rules.OpenName(mailbox.Inbox)
				_, _, err = taker.account.Rules.Copy(inbox.Ref(), []mailbox.UID{inboxOf(taker.account)[0].UID}, mailbox.Inbox, mailbox.Quota{})
			})
			return err
		}
		if err := copyAll(); !errors.As(err, new(merge.Bodiless)) {
			t.Errorf("with no body: %v", err)
		}
		taker.self.Holds = nil
		if err := copyAll(); err != nil {
			t.Errorf("with the body: %v", err)
		}
	})
}

func TestAUIDWhoseBodyALostDiskAwaitedIsNotShownAgain(t *testing.T) {
	eachAwaiting(100, func(pair [2]*server, sender, taker *server) {
		before, after := history{}, history{}
		before.lookAlone(taker)
		own := taker.account.Ledger.Own
		taker.alone(func() { taker.account.Rules.Withdraw(awaitedID) })
		if taker.account.Ledger.Own != own {
			t.Error("the withdrawal is recorded as that of a body which had been here")
		}

		pair[taker.self.Side] = newServer(int(taker.self.Side))
		noteOld(pair[taker.self.Side], sender)
		exchange(pair, 100, unheeded)
		after.lookAlone(sender)
		if len(after[awaitedID]) != 1 || after[awaitedID][0] <= before[awaitedID][0] {
			t.Errorf("the UID %v was withdrawn, and the peer now shows %v", before[awaitedID], after[awaitedID])
		}
	})
}

func TestBodiesThatWereAwaitedFromADiskThatIsNowOldArePulledAtOnce(t *testing.T) {
	eachAwaiting(100, func(pair [2]*server, sender, taker *server) {
		noteOld(sender, taker)
		exchange(pair, 100, unheeded)
		if len(taker.account.Pressing(2)) != 1 || sender.account.Ledger.Message(awaitedID) == nil {
			t.Errorf("%v are to be pulled, and the old disk has %v", taker.account.Pressing(2), sender.account.Ledger.Message(awaitedID))
		}
	})
}

func TestAHoldingThatComesAfterThePeerIsWholeAwaitsNothing(t *testing.T) {
	eachAwaiting(0, func(pair [2]*server, sender, _ *server) {
		sender.peerWhole = true
		exchange(pair, 100, unheeded)
		if l := sender.account.Ledger; l.Safe < l.Own || sender.kv.Queued() {
			t.Errorf("the account waits for a watermark that has risen already: %+v", l.Head)
		}
	})
}

// Bug C34.
func TestAnAccountStaysInTheQueueUntilItsMailIsSafe(t *testing.T) {
	for cut := range 8 {
		eachAwaiting(100, func(pair [2]*server, sender, taker *server) {
			taker.self.Holds = nil
			taker.step(taker.account.CheckAwaited) // whose word is lost with the link
			exchange(pair, cut, unheeded)
			if l := sender.account.Ledger; sender.kv.Queued() == (l.Safe >= l.Own) {
				t.Errorf("cut after %d: safe up to %d of %d, and queued is %v", cut, l.Safe, l.Own, sender.kv.Queued())
			}
		})
	}
}

// Bug CR7.
func TestANewDiskThatIsCutOffLooksForALargeAccountsBodiesInSlices(t *testing.T) {
	const messages, atOnce = 5000, 1100
	idOf := func(n int) mailbox.ID { return mailbox.ID{1, byte(n >> 8), byte(n)} }
	contentOf := func(n int) mailbox.ContentID { return mailbox.ContentID{1, byte(n >> 8), byte(n)} }
	pair := [2]*server{newServer(0), newServer(1)}
	fresh, sound := pair[0], pair[1]
	sound.alone(func() {
		for n := range messages {
			_ = sound.account.Rules.Deliver(idOf(n), merge.Mail{Content: contentOf(n)}, "", mailbox.Quota{})
		}
	})
	noteOld(fresh, sound)
	fresh.self.Streaming, fresh.self.Holds = true, func(mailbox.ContentID) bool { return false }
	exchange(pair, 1000, unheeded)

	missing, sought, inAll := contentOf(messages-1), 0, 0
	fresh.self.Holds = func(id mailbox.ContentID) bool {
		sought++
		return id != missing
	}
	fresh.stepped = func() {
		if sought > atOnce {
			t.Errorf("one step has looked for %d bodies", sought)
		}
		sought, inAll = 0, inAll+sought
	}
	looks := func() (admitted bool) {
		for c := aLook(); ; {
			if fresh.step(func() { admitted = fresh.account.Admit(c, withoutAnyWork) }); admitted || c.LookAgain() > fresh.now {
				return admitted
			}
		}
	}
	fresh.alone(withoutAnyWork)
	first := looks()
	if again := looks(); first || again || inAll < messages || inAll > messages+10 {
		t.Errorf("with one body missing it has looked for %d of %d, and refills: %v", inAll, messages, fresh.account.Ledger.Refilling)
	}
	if missing = (mailbox.ContentID{}); !looks() {
		t.Error("all bodies are here, and the client still waits")
	}
}
