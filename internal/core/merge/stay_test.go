package merge_test

import (
	"errors"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

func emptyAccount(epoch uint64) *merge.Account {
	return &merge.Account{Ledger: ledger.Open(new(memkv.KV), 3000), Self: merge.Self{Epoch: epoch, RetryWindow: 100}, Stance: merge.Joined}
}

func takeMail(t *testing.T, a *merge.Account, id byte) {
	t.Helper()
	a.Watch(func() {
		if err := a.Deliver(mailbox.ID{id}, merge.Mail{}, "", mailbox.Quota{}); err != nil {
			t.Fatal(err)
		}
	})
}

// deleteNewest is a user's deletion of the last message to reach INBOX.
func deleteNewest(t *testing.T, a *merge.Account) {
	t.Helper()
	a.Number(0, 1000)
	f := a.Ledger.Folder(mailbox.InboxID)
	if err := a.Remove(f.Ref(), []mailbox.UID{f.Next - 1}); err != nil || a.Ledger.Messages != 0 {
		t.Fatalf("%d messages are left (%v)", a.Ledger.Messages, err)
	}
	a.Number(0, 1000)
}

func mirror(from, to *merge.Account) error {
	p, _ := from.Pack(to.Outline())
	return to.Mirror(p)
}

// Bug F12.
func TestOnlyWhatAMoveHasBroughtCountsAsItsCopy(t *testing.T) {
	for name, use := range map[string]func(*merge.Account){
		"a delivery": func(a *merge.Account) { takeMail(t, a, 2) },
		"a deletion": func(a *merge.Account) { a.Watch(func() { a.Discard(mailbox.ID{1}) }) },
		"an import": func(a *merge.Account) {
			_, _ = a.Import(&merge.Import{Name: "Old", Validity: 7, Through: 2, Entries: []mailbox.Entry{{UID: 1}}})
		},
		"a late disk's mail": func(a *merge.Account) {
			late := emptyAccount(3)
			takeMail(t, late, 2)
			changes, _ := late.ChangesAfter(0, 10)
			a.Inherit(changes)
		},
	} {
		from, to := emptyAccount(1), emptyAccount(2)
		takeMail(t, from, 1)
		to.Vacate()
		if err := errors.Join(mirror(from, to), mirror(from, to)); err != nil || !to.OnlyACopy() {
			t.Fatalf("a fresh copy doesn't count as one (%v)", err)
		}
		use(to)
		if err := mirror(from, to); !errors.Is(err, merge.ErrDiverged) || to.OnlyACopy() {
			t.Errorf("after %s it may still be overwritten (%v)", name, err)
		}
	}
}

// Bug L5.
func TestACopyTellsWhetherItHasALateDisksMail(t *testing.T) {
	from, to, late := emptyAccount(1), emptyAccount(2), emptyAccount(3)
	takeMail(t, late, 1)
	changes, _ := late.ChangesAfter(0, 10)
	to.Vacate()
	err := mirror(from, to)
	if from.Inherit(changes); err != nil || !from.HasLateMailBeside(to.Outline().Stay()) {
		t.Errorf("the old pair would drop mail that the new one lacks (%v)", err)
	}
	if err := mirror(from, to); err != nil || from.HasLateMailBeside(to.Outline().Stay()) || !to.OnlyACopy() {
		t.Errorf("the old pair would keep mail that the new one has (%v)", err)
	}
}

// Bug N5.
func TestAPassCarriesOnlyTheDeletionsSinceTheLast(t *testing.T) {
	from, to, carried := emptyAccount(1), emptyAccount(2), merge.NewCarried()
	to.Vacate()
	for id := range byte(3) {
		takeMail(t, from, id+1)
		deleteNewest(t, from)
		p, _ := from.Pack(to.Outline())
		if carried.Spare(p); len(p.Deleted) != 1 || to.Mirror(p) != nil {
			t.Errorf("pass %d carries %d deletions", id, len(p.Deleted))
		}
		carried.Note(p)
	}
	for id := range byte(3) {
		if takeMail(t, to, id+1); to.Ledger.Messages != 0 {
			t.Errorf("the retry of delivery %d has made a message", id)
		}
	}
}

// Bug L5.
func TestTheNewPairsOwnLateDiskDoesNotHideTheOldPairs(t *testing.T) {
	from, to := emptyAccount(1), emptyAccount(2)
	to.Vacate()
	if err := mirror(from, to); err != nil {
		t.Fatal(err)
	}
	for i, a := range []*merge.Account{from, to} {
		late := emptyAccount(uint64(3 + i))
		takeMail(t, late, byte(1+i))
		changes, _ := late.ChangesAfter(0, 10)
		a.Self.Now = time.Unix(int64(1+i), 0)
		a.Inherit(changes)
	}
	if !from.HasLateMailBeside(to.Outline().Stay()) {
		t.Error("the old pair would drop mail that the new one lacks")
	}
}

// Bug RJ5.
func TestTheNewPairsOwnLateDiskCastsNoDoubtOnWhatWasCopied(t *testing.T) {
	from, to := emptyAccount(1), emptyAccount(2)
	turnUp := func(at *merge.Account, id byte) {
		late := emptyAccount(uint64(2 + id))
		takeMail(t, late, id)
		changes, _ := late.ChangesAfter(0, 10)
		at.Self.Now = time.Unix(int64(id), 0)
		at.Inherit(changes)
	}
	turnUp(from, 1)
	to.Vacate()
	if err := mirror(from, to); err != nil {
		t.Fatal(err)
	}
	to.SealCopy("arriving", "history")
	to.Unseal()
	turnUp(to, 2)
	if from.HasLateMailBeside(to.Outline().Stay()) {
		t.Error("the old pair would keep mail that the new one has")
	}
	turnUp(from, 3)
	if !from.HasLateMailBeside(to.Outline().Stay()) {
		t.Error("the old pair would drop mail that the new one lacks")
	}
}

// Bug F12.
func TestACopyIsLaterThanItsSourceWhateverTheClocksSay(t *testing.T) {
	first, fast, slow := emptyAccount(1), emptyAccount(2), emptyAccount(3)
	fast.Self.Now = time.Unix(1e9, 0)
	fast.Vacate()
	slow.Vacate()
	if err := errors.Join(mirror(first, fast), mirror(fast, slow)); err != nil {
		t.Fatal(err)
	}
	if fast.CameAfter(slow.Outline().Stay()) || !slow.CameAfter(fast.Outline().Stay()) {
		t.Error("the source counts as the later")
	}
}

// Bug F12. The side's clock was fast when it sealed a disk that was then lost, and has been put right.
func TestTheNextFreezeOutranksASealThatItNeverHeardOf(t *testing.T) {
	lost, fresh := emptyAccount(1), emptyAccount(2)
	lost.Self.Now = time.Unix(2e9, 0)
	lost.OutrankSeals()
	fresh.Self.Now, fresh.Ledger.Clock = time.Unix(1e9, 0), lost.Ledger.Clock // as the peer has heard that much
	lost.Self.Now = lost.Self.Now.Add(time.Second)
	lost.Seal("first")
	fresh.OutrankSeals()
	if seal, later := lost.Ledger.Name(mailbox.Inbox).Fact.Seal, fresh.Ledger.Name(mailbox.Inbox).Fact.Seal; lost.Sealed() != "first" || later.At <= seal.At {
		t.Errorf("%+v would not give way to %+v", seal, later)
	}
}

// Bug K8. A restored directory names the old pair, and a migration is run once more.
func TestAnImportDoesNotReopenAnAccountUnderItsOldUIDs(t *testing.T) {
	a := emptyAccount(1)
	a.Vacate()
	in := &merge.Import{Name: mailbox.Inbox, Validity: 7, Through: 2, Entries: []mailbox.Entry{{UID: 1}}}
	if _, err := a.Import(in); err == nil || !a.Vacated() {
		t.Errorf("the import said %v; vacated: %v", err, a.Vacated())
	}
	a.Reopen()
	if _, err := a.Import(in); err != nil || a.Ledger.Messages != 1 {
		t.Errorf("after a reopening, the import said %v", err)
	}
}

// scanCounter counts the records that scans visit.
type scanCounter struct {
	memkv.KV
	visited int
}

func (c *scanCounter) Scan(from, to []byte, visit func(key, value []byte) bool) {
	c.KV.Scan(from, to, func(key, value []byte) bool {
		c.visited++
		return visit(key, value)
	})
}

// Bug N5.
func TestAFrozenPassReadsOnlyWhatHasChanged(t *testing.T) {
	const old = 200
	kv, from, to := new(scanCounter), emptyAccount(1), emptyAccount(2)
	from.Ledger = ledger.Open(kv, 3000)
	drain := func(id byte) {
		takeMail(t, from, id)
		deleteNewest(t, from)
		from.Ledger.Trim(from.Ledger.Seq, 1000)
	}
	for id := range byte(old) {
		drain(id + 1)
	}
	from.Self.Changed = map[mailbox.ID]struct{}{}
	to.Vacate()
	if err := mirror(from, to); err != nil {
		t.Fatal(err)
	}
	drain(old + 1)
	kv.visited = 0
	p, _ := from.PackAgain(to.Outline())
	if err := to.Mirror(p); err != nil || kv.visited > old/4 {
		t.Errorf("the pass has read %d records (%v)", kv.visited, err)
	}
	for id := range byte(old + 1) {
		if takeMail(t, to, id+1); to.Ledger.Messages != 0 {
			t.Fatalf("the retry of delivery %d has made a message", id+1)
		}
	}
}

// Bug K5. Each filtered delivery leaves a memo for the retry window.
func TestAPassCarriesOnlyTheMemosSinceTheLast(t *testing.T) {
	from, to, carried := emptyAccount(1), emptyAccount(2), merge.NewCarried()
	to.Vacate()
	for id := range byte(3) {
		if _, err := from.File(mailbox.ID{id + 1}, merge.Mail{Size: 1}, mailbox.Filing{Copies: []mailbox.Copy{{Folder: "Junk"}}}, mailbox.Quota{}); err != nil {
			t.Fatal(err)
		}
		p, _ := from.Pack(to.Outline())
		if carried.Spare(p); len(p.Memos) != 1 || to.Mirror(p) != nil {
			t.Errorf("pass %d carries %d memos", id, len(p.Memos))
		}
		carried.Note(p)
	}
	for id := range byte(3) {
		if to.Retry(mailbox.ID{id + 1}, "") == nil {
			t.Errorf("the retry of delivery %d is not known", id)
		}
	}
}

// Bug T8. Its counter is ahead of the clock, as after a lost disk or for a name's later owner. Either pair may be named as the owner next.
func TestTwoPairsThatRenumberAnAccountGiveItOtherUIDValidities(t *testing.T) {
	reopen, salvage := (*merge.Account).Reopen, (*merge.Account).Salvage
	for name, c := range map[string]struct{ old, now func(*merge.Account) }{
		"the old pair is reopened, and the new one has lost both disks": {reopen, salvage},
		"both have lost both disks":                                     {salvage, salvage},
		"both are reopened":                                             {reopen, func(a *merge.Account) { a.Seal("later"); a.Reopen() }},
	} {
		from, to := emptyAccount(0x1234_5678), emptyAccount(0x8765_4321)
		takeMail(t, from, 1)
		to.Vacate()
		if err := mirror(from, to); err != nil {
			t.Fatal(err)
		}
		from.Seal("the move")
		c.old(from)
		c.now(to)
		if v := from.Ledger.Folder(mailbox.InboxID).Validity; v == to.Ledger.Folder(mailbox.InboxID).Validity {
			t.Errorf("%s: each numbers its own mail under UIDVALIDITY %d", name, v)
		}
	}
}

// Bug T6.
func TestACopyIsNotMirroredIntoFromAPairThatHasLostBothDisksSince(t *testing.T) {
	from, to := emptyAccount(1), emptyAccount(2)
	from.Self.Salvaged = true
	takeMail(t, from, 1)
	to.Vacate()
	if err := errors.Join(mirror(from, to), mirror(from, to)); err != nil || from.PredatesSalvageOf(to.Outline().Stay()) {
		t.Fatalf("a salvage before the move holds it up (%v)", err)
	}
	if from.Salvage(); !errors.Is(mirror(from, to), merge.ErrDiverged) {
		t.Error("the copy is overwritten")
	}
}

// Bug T6.
func TestANewPairThatWasRolledBackUnseenDoesNotPassForHavingTheAccount(t *testing.T) {
	from, rolledBack := emptyAccount(1), &merge.Account{Ledger: ledger.Open(new(memkv.KV), 6000)}
	if takeMail(t, from, 1); !from.PredatesSalvageOf(rolledBack.Outline().Stay()) {
		t.Error("the old pair would drop the only copy")
	}
}

// Bug FL0.
func TestAPairThatWasRolledBackIsToldFromOneThatLostBothDisks(t *testing.T) {
	a := emptyAccount(1)
	for _, a.Self.Salvaged = range []bool{false, true} {
		if stay := a.Outline().Stay(); stay.NoGap == a.Self.Salvaged {
			t.Errorf("it has lost both disks: %v, and says %+v", a.Self.Salvaged, stay)
		}
	}
}
