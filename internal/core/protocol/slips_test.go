package protocol

import (
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

var slippedID = mailbox.ID{7}

const retryWindow = 1000

// joinedWithWork returns a pair that has agreed on a folder of that name.
func joinedWithWork() (pair [2]*server, sender, peer *server) {
	pair = [2]*server{newServer(0), newServer(1)}
	for _, s := range pair {
		s.self.RetryWindow, s.self.Peer15 = retryWindow, true
	}
	pair[0].alone(func() { _ = pair[0].account.Rules.Create("Work", "") }) // a filing shows whether it worked
	exchange(pair, 100, unheeded)
	return pair, pair[0], pair[1]
}

// file returns the slip of a delivery, as the peer decodes it, or nil. The step's messages are lost.
func (s *server) file(want mailbox.Filing) *Message {
	c := &Call{Command: new(Command), Need: ToDeliver, SlipOn: s.id, Pushed: true}
	s.step(func() {
		s.account.AdmitDelivery(c, slippedID, "", func() error {
			s.account.Rules.Behind = false
			_, err := s.account.Rules.File(slippedID, merge.Mail{Content: mailbox.ContentID{1}, Size: 1, Date: s.self.Now.Unix()}, want, mailbox.Quota{})
			return err
		})
	})
	if c.slip == nil {
		return nil
	}
	return decode(codec.Append(nil, &c.slip.message))
}

// keepAndPart has a side keep a slip, and step once its link has ended.
func (s *server) keepAndPart(m *Message, synced bool) {
	s.Slips.Keep(s.Slips.Take(s.id, s.now, m), func() {})
	if synced {
		s.Slips.Echo(s.id, s.now, m.Slip.Ticket)
	}
	s.alone(func() {})
}

// shows lists the first flag, if any, and the folder of each message.
func (s *server) shows() (all []string) {
	s.alone(func() {
		for _, folder := range s.account.Rules.Tree() {
			f, _ := s.account.Rules.OpenName(folder.Name) // it is in the tree
			for _, e := range s.account.Ledger.Entries(f, 0, mailbox.MaxUID) {
				all = append(all, slices.Concat(e.Flags, []string{""})[0]+folder.Name)
			}
		}
	})
	slices.Sort(all)
	return all
}

var twoCopies = mailbox.Filing{Copies: []mailbox.Copy{{Folder: mailbox.Inbox}, {Folder: "Work", Flags: []string{mailbox.Seen}}}}

func TestThePeerFilesASlipAsItsSenderDidAndKnowsItsRetry(t *testing.T) {
	pair, sender, peer := joinedWithWork()
	peer.keepAndPart(sender.file(twoCopies), true)
	want := []string{mailbox.Inbox, mailbox.Seen + "Work"}
	if got := peer.shows(); !slices.Equal(got, want) || peer.account.Rules.Retry(slippedID, "") == nil {
		t.Errorf("the peer shows %q, and takes a retry for %v", got, peer.account.Rules.Retry(slippedID, ""))
	}
	exchange(pair, 100, unheeded)
	for _, s := range pair {
		if got := s.shows(); !slices.Equal(got, want) {
			t.Errorf("%v ends with %q", s.self.Side, got)
		}
	}
}

// Bug K101. The peer's disk stalls, so the body is stored only after the link has ended.
func TestASlipThatWasOnlyInMemoryAsItsLinkEndedIsFiled(t *testing.T) {
	for _, synced := range []bool{true, false} {
		_, sender, peer := joinedWithWork()
		m := sender.file(twoCopies)
		held := peer.Slips.Take(peer.id, peer.now, m)
		if synced {
			peer.Slips.Echo(peer.id, peer.now, m.Slip.Ticket)
		}
		peer.alone(func() {})
		onLink, late := peer.Slips.Keep(held, func() {})
		if got := peer.shows(); onLink || late != synced || (len(got) == 2) != synced || peer.Slips.count.Load() > 0 {
			t.Errorf("with synced=%v it is late: %v; the peer shows %q, and holds %d slips", synced, late, got, peer.Slips.count.Load())
		}
	}
}

// Bug K101.
func TestBesideAPeerThatLagsAnAnswerWaitsUntilThatHasTheSlipInMemory(t *testing.T) {
	_, sender, _ := joinedWithWork()
	sender.link.peerLagging = true
	m := sender.file(twoCopies)
	if m == nil {
		t.Fatal("there is no slip")
	}
	sent := sender.Receipts.waiting[m.Slip.Number]
	waited := sent.unheard.Load()
	woken := sender.Receipts.Hear(sender.id, &Signal{Kind: Echo, Position: uint64(m.Slip.Ticket)})
	if !waited || sent.unheard.Load() || len(woken) != 1 || sent.standing() != slipPending {
		t.Errorf("it waited: %v, and still does: %v; the echo wakes %q, and leaves the state %d", waited, sent.unheard.Load(), woken, sent.standing())
	}
}

func TestASlipWhoseSyncWasNeverHeardOfIsDropped(t *testing.T) {
	_, sender, peer := joinedWithWork()
	peer.keepAndPart(sender.file(twoCopies), false)
	if got := peer.shows(); len(got) > 0 || peer.Slips.count.Load() > 0 {
		t.Errorf("the peer shows %q, and holds %d slips", got, peer.Slips.count.Load())
	}
}

func TestAFilingWithAPostOrANewFolderGetsNoSlip(t *testing.T) {
	for name, want := range map[string]mailbox.Filing{
		"a redirect":   {Copies: twoCopies.Copies, Redirects: []mailbox.Post{{}}},
		"a new folder": {Copies: []mailbox.Copy{{Folder: "New", Create: true}}},
	} {
		_, sender, _ := joinedWithWork()
		if m := sender.file(want); m != nil || len(sender.shows()) == 0 {
			t.Errorf("%s gets the slip %v, and files %q", name, m, sender.shows())
		}
	}
}

func TestAnAccountHoldsOnlySoManySlipsAndSaysSo(t *testing.T) {
	_, sender, peer := joinedWithWork()
	m := sender.file(twoCopies)
	for i := range mostSlipsOfAnAccount + 1 {
		if taken := peer.Slips.Take(peer.id, peer.now, m) != nil; taken != (i < mostSlipsOfAnAccount) {
			t.Fatalf("slip %d is taken: %v", i, taken)
		}
	}
	if woken := sender.Receipts.Hear(sender.id, peer.signals[len(peer.signals)-1]); !slices.Equal(woken, []string{"u"}) {
		t.Errorf("the refusal wakes %q", woken)
	}
}

func TestASlipsNoticeOutlastsTheSitting(t *testing.T) {
	_, sender, peer := joinedWithWork()
	m := sender.file(twoCopies)
	peer.Slips.Take(peer.id, peer.now, m)
	peer.Slips.Echo(peer.id, peer.now, m.Slip.Ticket)
	_, _ = peer.Hear(peer.id, peer.now, &Signal{Kind: Part, Account: "u"}) // it ends no link
	if p := peer.Place("u", peer.now); p.attempt != 1 || p.noticed != m.Slip.Lines.Through() {
		t.Errorf("attempt %d has notice of line %d, and not of %d", p.attempt, p.noticed, m.Slip.Lines.Through())
	}
}

// The copy stands for a backup that starts long after the mail has been deleted and forgotten.
func TestAFiledSlipRevivesNothingWhereItsLineHasBeen(t *testing.T) {
	_, sender, backup := joinedWithWork()
	slip := sender.file(mailbox.Filing{Copies: twoCopies.Copies[:1]})
	before := backup.account.Ledger.Own
	backup.keepAndPart(slip, true)
	late, _ := backup.account.Rules.LateChangesAfter(before, 100)
	sender.step(func() {
		sender.account.Ledger.Forget(sender.account.Ledger.Message(slippedID))
		sender.account.Rules.MergeLate(late)
	})
	if m := sender.account.Ledger.Message(slippedID); m != nil || len(late) == 0 {
		t.Errorf("%d late lines leave %v", len(late), m)
	}
}

func TestAnOldDiskFilesNoSlipFromBeforeTheRetryWindow(t *testing.T) {
	for _, c := range []struct {
		trusted bool
		age     time.Duration
		filed   bool
	}{{false, retryWindow - 1, true}, {false, retryWindow, false}, {true, retryWindow, true}} {
		_, sender, peer := joinedWithWork()
		peer.Slips.Load(sender.file(twoCopies), func() {})
		peer.self.Now = peer.self.Now.Add(c.age * time.Second)
		peer.account.Begin(peer.Place("u", peer.now), Setting{Self: peer.self, Trusted: c.trusted})
		if filed := peer.account.Ledger.Message(slippedID) != nil; filed != c.filed {
			t.Errorf("%+v: filed is %v", c, filed)
		}
	}
}

// FuzzSlip has a side file any slip that passes for valid.
func FuzzSlip(f *testing.F) {
	_, sender, _ := joinedWithWork()
	f.Add(codec.Append(nil, sender.file(twoCopies)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m Message
		if !decodes(t, data, &m, new(Message)) || m.Slip == nil || !m.Slip.Lines.Valid() {
			return
		}
		pair, _, peer := joinedWithWork()
		m.Account = "u"
		peer.keepAndPart(&m, true)
		peer.shows()
		exchange(pair, 20, unheeded)
	})
}
