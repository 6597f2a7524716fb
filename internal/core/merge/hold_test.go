package merge_test

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bug FL3.
func TestAnAccountWithNoLiveMessageMayStillHaveSomethingToLose(t *testing.T) {
	for what, use := range map[string]func(race){
		"a hold":   func(r race) { r.a.SetLegalHold(true) },
		"a folder": func(r race) { r.must(r.a.Create("Projects", "")) },
		"a script": func(r race) { r.a.ImportScripts(merge.ScriptSet{Texts: map[string]string{"mine": "keep;"}}) },
		"deleted mail": func(r race) {
			r.a.Self.Bin.Keeps = true
			r.deliver(r.a, 'x', "")
			r.must(r.a.Remove(r.sole(mailbox.Inbox)))
		},
	} {
		r := newRace(t)
		if r.a.Tree(); !r.a.Unused() {
			t.Fatal("an account that was only looked at is in use")
		}
		if use(r); r.a.Unused() {
			t.Errorf("an account with %s counts as unused", what)
		}
	}
}

// Bug FL3.
func TestNoCopyIsDiscardedUnderItsOwnHoldOrItsOwners(t *testing.T) {
	r := newRace(t)
	owner, stray := r.b, r.a
	r.deliver(stray, 'x', "")
	refused := func(when string, err error) {
		t.Helper()
		if !errors.Is(err, merge.ErrHeld) || !stray.HasMail() {
			t.Fatalf("%s: %v", when, err)
		}
	}
	stray.SetLegalHold(true)
	refused("erasing it", stray.Erase())
	refused("under its own hold", stray.DiscardCopy(owner.HoldBegan()))
	stray.SetLegalHold(false)
	owner.Ledger.Clock = stray.Ledger.Clock
	owner.SetLegalHold(true)
	refused("under a later hold of its owner's", stray.DiscardCopy(owner.HoldBegan()))
	stray.Ledger.Clock = owner.Ledger.Clock
	stray.SetLegalHold(false)
	if r.must(stray.DiscardCopy(owner.HoldBegan())); stray.HasMail() {
		t.Error("it is still there after its release")
	}
}
