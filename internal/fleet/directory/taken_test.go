package directory_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug F2.
func TestOnlyTheLineThatWasRestoredHasARemovedAccountsKeyByRight(t *testing.T) {
	d, at := start(t), time.Now()
	add(t, d, "fleets", "p")
	line := func(name string) string { return name + ":{PLAIN}pw::::::pair=p\n" }
	importText(t, d, auth.Restored(auth.Restored(line("same"), at.Add(-time.Hour)), at)+auth.Restored(line("other"), at.Add(1))+line("plain")+auth.Restored(line("fleets"), at))
	for name, want := range map[string]int{"same": 0, "other": 1, "plain": 1, "fleets": 1} {
		if taken := must.Get(d.TakenKeys(t.Context(), "p", []auth.Removed{{Name: name, Key: name, At: at}}))(t); len(taken) != want {
			t.Errorf("%s: the keys that are taken are %v", name, taken)
		}
	}
}

// missRestore has two sides know Bob, lets story run their commands, and imports the first one's file. It reports whether the second takes him for another.
func missRestore(t *testing.T, added bool, story func(remove func(side int), copyFiles, restore func())) bool {
	var sides [2]roster.Files
	for i := range sides {
		dir := t.TempDir()
		sides[i] = roster.Files{Accounts: filepath.Join(dir, "passwd"), Memory: filepath.Join(dir, "witness")}
	}
	first, lines := sides[0], "ann:{PLAIN}pw\n"
	if !added {
		lines += "bob:{PLAIN}pw\n"
	}
	must.Succeed(t, os.WriteFile(first.Accounts, []byte(lines), 0o600))
	if added {
		must.Succeed(t, first.Add(auth.Record{Account: auth.Account{Name: "bob"}, Password: "{PLAIN}pw"}, "pw"))
	}
	copyFiles := func() {
		for _, from := range must.Get(filepath.Glob(first.Accounts + "*"))(t) {
			to := filepath.Join(filepath.Dir(sides[1].Accounts), filepath.Base(from))
			must.Succeed(t, os.WriteFile(to, must.Get(os.ReadFile(from))(t), 0o600))
		}
	}
	copyFiles()
	story(func(side int) { must.Succeed(t, sides[side].Remove("bob")) }, copyFiles,
		func() { must.Get(first.Restore(auth.Removed{Name: "bob", Key: "bob"}))(t) })
	d := start(t)
	importText(t, d, string(must.Get(os.ReadFile(first.Accounts))(t)))
	former := must.Get(sides[1].FormerOwners())(t)
	if len(former) != 1 {
		t.Fatalf("the second side has removed %v", former)
	}
	return len(must.Get(d.TakenKeys(t.Context(), must.Get(d.Account(t.Context(), "bob"))(t).Pair, former))(t)) > 0
}

func removeApart(remove func(side int), _, restore func()) {
	remove(0)
	remove(1)
	restore()
}

// Bug F2.
func TestASideKnowsARestoredAccountThatItHadRemovedByItself(t *testing.T) {
	if missRestore(t, true, removeApart) {
		t.Error("Bob is taken for a namesake")
	}
}

// Bug F2.
func TestASideKnowsAnAccountThatWasRestoredTwice(t *testing.T) {
	if missRestore(t, false, func(remove func(side int), copyFiles, restore func()) {
		remove(0)
		copyFiles()
		restore()
		remove(0)
		restore()
	}) {
		t.Error("Bob is taken for a namesake")
	}
}

// Bugs F2 and Q30. The first side has undone only its own removal, so the second's stands, as it would at their meeting.
func TestARemovalThatNoRestoreHasSeenStandsInAFleetToo(t *testing.T) {
	if !missRestore(t, false, removeApart) {
		t.Error("Bob is served")
	}
}
