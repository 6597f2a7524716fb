package directory_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/trust"
)

// importText returns the numbers of the bad lines.
func importText(t *testing.T, d *directorytest.Directory, text string) (bad []int) {
	t.Helper()
	must.Get(d.Import(t.Context(), strings.NewReader(text), func(line int, _ error) { bad = append(bad, line) }))(t)
	return bad
}

func hasKey(t *testing.T, d *directorytest.Directory, name, want string) {
	t.Helper()
	if a, err := d.Account(t.Context(), name); err != nil || a.Key() != want {
		t.Errorf("%s has the key %q (%v), want %q", name, a.Key(), err, want)
	}
}

func background(t *testing.T, run func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { run(t.Context()) })
	t.Cleanup(running.Wait)
}

// Bug F2.
func TestAnImportGivesNoKeyOutTwice(t *testing.T) {
	d := start(t)
	add(t, d, "eve", "p")
	must.Succeed(t, d.AddFormerOwners(t.Context(), []auth.Removed{{Name: "gone", Key: "gone"}}))
	const text = "anne:::::::key=ann\nann:\nbob:\nrob:::::::key=bob\neva:::::::key=eve\ngone:\nanna:::::::key=ann\n"
	for range 2 {
		if bad := importText(t, d, text); !slices.Equal(bad, []int{2, 4, 5, 6, 7}) {
			t.Errorf("the bad lines are %v", bad)
		}
	}
	if bad := importText(t, d, "ann:::::::key=ann*1\n"); bad != nil {
		t.Error("a line that was repaired is refused")
	}
	hasKey(t, d, "anne", "ann")
	hasKey(t, d, "ann", "ann*1")
}

// Bug F2.
func TestALonePairsFormerOwnersAreNotForgotten(t *testing.T) {
	d, ctx := start(t), t.Context()
	must.Succeed(t, d.AddFormerOwners(ctx, []auth.Removed{{Name: "ann", Key: "ann*2", Notes: auth.Notes{Next: 5}}}))
	must.Succeed(t, d.NoteFormerOwners(ctx, "q", []auth.Removed{{Name: "bob", Key: "bob"}, {Name: "cy", Key: "cy"}}))
	listed := []auth.Record{{Account: auth.Account{Name: "ann"}, FromDatabase: true}, {Account: auth.Account{Name: "bob"}, FromDatabase: true}}
	if plan := must.Get(d.CopyDatabase(ctx, listed))(t); len(plan.Put) > 0 {
		t.Errorf("a database's word has made %v", plan.Put)
	}
	add(t, d, "ann", "p")
	add(t, d, "bob", "p")
	must.Succeed(t, d.RemovePair(ctx, "q"))
	add(t, d, "cy", "p")
	hasKey(t, d, "ann", "ann*5")
	hasKey(t, d, "bob", "bob*1")
	hasKey(t, d, "cy", "cy*1")
}

// Bug F1.
func TestANameRemembersAnOwnerWhoseKeyWasMadeForAnother(t *testing.T) {
	d, ctx := start(t), t.Context()
	importText(t, d, "sales:\ncarl:::::::key=carl*3\n")
	must.Succeed(t, errors.Join(d.Remove(ctx, "sales"), d.Rename(ctx, "carl", "sales"), d.Rename(ctx, "sales", "carl")))
	must.Succeed(t, errors.Join(d.Restore(ctx, must.Get(d.Removed(ctx, "sales"))(t)[0], "test"), d.Remove(ctx, "sales")))
	add(t, d, "sales", "")
	hasKey(t, d, "sales", "sales*4")
}

// Bug F3.
func TestAliasesFollowTheirAccount(t *testing.T) {
	d, ctx := start(t), t.Context()
	var aliases []string
	for i := range 200 { // more than fit into a transaction
		aliases = append(aliases, fmt.Sprintf("a%03d", i))
	}
	importText(t, d, "ann:::::::pair=q aliases=a000,"+strings.Join(aliases, ",")+"\n")
	importText(t, d, "ann:::::::aliases=ignored\n")
	atlas, wrongPair := d.Atlas("", slog.New(slog.DiscardHandler)), follow(t, d, "")
	background(t, atlas.Run)
	lead := func(router, server error) {
		t.Helper()
		for _, alias := range []string{aliases[0], aliases[199]} {
			must.Await(t, fmt.Sprint("the router says ", router), func() bool { _, _, err := atlas.Place(alias); return errors.Is(err, router) })
			wrongPair.awaitAnswer(t, "ignored", auth.ErrUnknown)
			wrongPair.awaitAnswer(t, alias, server)
		}
	}
	lead(nil, auth.ErrBusy)
	must.Succeed(t, d.Rename(ctx, "ann", "anne"))
	add(t, d, "ann", "")
	must.Await(t, "the router has heard of both", func() bool { _, key, _ := atlas.Place("ann"); return key == "ann*1" && atlas.Claims("ann") })
	if _, key, err := atlas.Place(aliases[199]); key != "ann" {
		t.Errorf("after the rename the alias leads to the key %q (%v)", key, err)
	}
	must.Succeed(t, d.Remove(ctx, "anne"))
	raw := must.Get(etcd.NewFromURLs(d.Config.Endpoints))(t)
	defer raw.Close()
	must.Get(raw.Put(ctx, "/twinbox/1/place/*"+aliases[199], "anne"))(t) // as if the command had broken off
	if err := d.Remove(ctx, "anne"); !errors.Is(err, auth.ErrUnknown) {
		t.Errorf("the second run says %v", err)
	}
	lead(auth.ErrUnknown, auth.ErrUnknown)
	must.Succeed(t, d.Restore(ctx, must.Get(d.Removed(ctx, "anne"))(t)[0], "test"))
	lead(nil, auth.ErrBusy)
}

// Bug N5.
func TestAnAliasThatADatabaseHasLostIsDeferredOnEveryPair(t *testing.T) {
	d := start(t)
	add(t, d, "ann", "q")
	for _, aliases := range [][]auth.Alias{{{Name: "info"}}, nil} {
		must.Get(d.CopyDatabase(t.Context(), []auth.Record{{Account: auth.Account{Name: "ann"}, FromDatabase: true, Aliases: aliases}}))(t)
	}
	f := follow(t, d, "")
	f.awaitAnswer(t, "nobody", auth.ErrUnknown)
	f.answers(t, map[string]error{"info": auth.ErrBusy})
}

// Bug N5.
func TestAnotherPairsAddressComesBeforeADetail(t *testing.T) {
	d := start(t)
	importText(t, d, "anne:::::::pair=p\nanne+left:::::::pair=p\nanne+own:::::::pair=q\ncarl:::::::pair=q aliases=anne+sales\n")
	f := follow(t, d, "")
	f.awaitAnswer(t, "nobody", auth.ErrUnknown)
	gives := func(want map[string]error) {
		t.Helper()
		for address, want := range want {
			if a, _, err := auth.New(f.Portion).Lookup(address); !errors.Is(err, want) {
				t.Errorf("%s goes to %q (%v), want %v", address, a.Name, err, want)
			}
		}
	}
	gives(map[string]error{"anne+Lists": nil, "anne+own": auth.ErrBusy, "anne+Sales": auth.ErrBusy})
	must.Get(d.Update(t.Context(), "anne+left", func(a *directory.Account) error { a.Pair = "q"; return nil }))(t)
	f.awaitAnswer(t, "anne+left", auth.ErrBusy)
	d.Stop()
	gives(map[string]error{"anne+Lists": nil, "anne+left": auth.ErrBusy})
}

// Bug Q19.
func TestARemovedAddressIsNotTakenForADetailInAFleet(t *testing.T) {
	d := start(t)
	importText(t, d, "anne:::::::pair=p\nanne+here:::::::pair=p\nanne+there:::::::pair=q\n")
	must.Succeed(t, errors.Join(d.Remove(t.Context(), "anne+there"), d.Remove(t.Context(), "anne+here")))
	f := follow(t, d, "")
	f.awaitAnswer(t, "nobody", auth.ErrUnknown)
	for address, want := range map[string]error{"anne+Lists": nil, "anne+here": auth.ErrUnknown, "anne+there": auth.ErrUnknown} {
		if a, _, err := auth.New(f.Portion).Lookup(address); !errors.Is(err, want) {
			t.Errorf("%s goes to %q (%v), want %v", address, a.Name, err, want)
		}
	}
}

// Bug L8.
func TestRemovalsFollowNoDirectoryThatTheShareRefuses(t *testing.T) {
	d, path, ctx := start(t), filepath.Join(t.TempDir(), "share"), t.Context()
	add(t, d, "ann", "p")
	must.Succeed(t, d.Remove(ctx, "ann"))
	backup := filepath.Join(t.TempDir(), "backup")
	d.Stop()
	must.Succeed(t, os.CopyFS(backup, os.DirFS(d.Options.Dir)))
	d.Restart()
	// The second removal has all of keep_removed before it, and the first may have none.
	must.Succeed(t, errors.Join(d.Restore(ctx, must.Get(d.Removed(ctx, "ann"))(t)[0], "test"), d.Remove(ctx, "ann")))
	add(t, d, "bob", "p")
	f := follow(t, d, path)
	f.awaitAnswer(t, "bob", nil)
	f.stop()

	d.Options.Dir = backup
	d.Restart()
	f = follow(t, d, path)
	f.awaitLogged(t, "older than the copy")
	removals := f.Removals()
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if removals.Run(brief, func() {}); len(removals.Removed()) > 0 {
		t.Errorf("the server would go by %v", removals.Removed())
	}
}

// Bug F9.
func TestARemovalWithNoSealRestoresOnlyTrueMembers(t *testing.T) {
	d, ctx := start(t), t.Context()
	add(t, d, "ann", "q")
	add(t, d, "boss", "q")
	add(t, d, "team", "p", "ann")
	must.Succeed(t, d.Remove(ctx, "team"))
	raw := must.Get(etcd.NewFromURLs(d.Config.Endpoints))(t)
	defer raw.Close()
	const path = "/twinbox/1/removed/p/team"
	record := string(must.Get(raw.Get(ctx, path))(t).Kvs[0].Value)
	must.Get(raw.Put(ctx, path, strings.Replace(record, `["ann"]`, `["ann","boss"],"key":"boss"`, 1)))(t)
	must.Get(raw.Delete(ctx, "/twinbox/1/seal/team"))(t) // as an earlier release would have left it

	must.Succeed(t, d.Restore(ctx, must.Get(d.Removed(ctx, "team"))(t)[0], "test"))
	if team := must.Get(d.Account(ctx, "team"))(t); team.Key() != "team" || len(team.MemberPasswords) != 1 || team.MemberPasswords["ann"] == "" {
		t.Errorf("restored %+v", team)
	}
}

// Bug F9.
func TestARemovalWithNoSealRestoresNoForgedPassword(t *testing.T) {
	d, ctx := start(t), t.Context()
	add(t, d, "ann", "p")
	add(t, d, "team", "q", "ann")
	must.Succeed(t, d.Remove(ctx, "ann"))
	raw := must.Get(etcd.NewFromURLs(d.Config.Endpoints))(t)
	defer raw.Close()
	const path = "/twinbox/1/removed/p/ann"
	must.Get(raw.Put(ctx, path, strings.Replace(string(must.Get(raw.Get(ctx, path))(t).Kvs[0].Value), "{PLAIN}ann", "{PLAIN}thief", 1)))(t)
	must.Get(raw.Delete(ctx, "/twinbox/1/seal/ann"))(t) // as an earlier release would have left it

	_ = d.Restore(ctx, must.Get(d.Removed(ctx, "ann"))(t)[0], "test") // to refuse would do
	if team := must.Get(d.Account(ctx, "team"))(t); team.MemberPasswords["ann"] == "{PLAIN}thief" {
		t.Error("pair p has chosen the password that opens a shared mailbox on pair q")
	}
}

// Bug F9.
func TestARemovalThatNothingVouchesForComesBackLocked(t *testing.T) {
	d, ctx := start(t), t.Context()
	importText(t, d, "ann:{PLAIN}ann::::::pair=p members=left\nleft:{PLAIN}secret::::::pair=q\nteam:::::::pair=q members=ann\n")
	must.Get(d.Update(ctx, "ann", func(a *directory.Account) error { a.Members = nil; return nil }))(t)
	must.Succeed(t, d.Remove(ctx, "ann"))
	raw := must.Get(etcd.NewFromURLs(d.Config.Endpoints))(t)
	defer raw.Close()
	const path, forged = "/twinbox/1/removed/p/ann", `"{PLAIN}thief","members":["left"],"aliases":[{"name":"sales"}]`
	must.Get(raw.Put(ctx, path, strings.Replace(string(must.Get(raw.Get(ctx, path))(t).Kvs[0].Value), `"{PLAIN}ann"`, forged, 1)))(t)
	must.Get(raw.Compact(ctx, must.Get(raw.Delete(ctx, "/twinbox/1/seal/ann"))(t).Header.Revision))(t)

	if err := d.Restore(ctx, must.Get(d.Removed(ctx, "ann"))(t)[0], "test"); !errors.Is(err, directory.ErrRestoredLocked) {
		t.Errorf("the restore says %v", err)
	}
	ann, team := must.Get(d.Account(ctx, "ann"))(t), must.Get(d.Account(ctx, "team"))(t)
	if !ann.Locked || ann.Password != "" || len(ann.Members)+len(ann.MemberPasswords)+len(ann.Aliases) > 0 || team.MemberPasswords["ann"] != "" {
		t.Errorf("restored %+v, beside %+v", ann, team)
	}
	must.Succeed(t, d.SetPassword(ctx, "ann", "{PLAIN}new"))
	if team := must.Get(d.Account(ctx, "team"))(t); team.MemberPasswords["ann"] != "{PLAIN}new" {
		t.Errorf("with a new password she is no member: %+v", team)
	}
}

// Bug L13.
func TestARenameByAnEarlierReleaseIsConfirmedToo(t *testing.T) {
	d, ctx := start(t), t.Context()
	add(t, d, "ann", "p")
	must.Succeed(t, errors.Join(d.Announce(ctx, "p", mailbox.A, []trust.PublicKey{"k"}), d.Rename(ctx, "ann", "anne")))
	raw := must.Get(etcd.NewFromURLs(d.Config.Endpoints))(t)
	defer raw.Close()
	for _, path := range []string{"left/ann ann", "removed/p/ann ann"} {
		must.Get(raw.Delete(ctx, "/twinbox/1/"+path))(t)
	}
	if _, err := d.Add(ctx, auth.Record{Account: auth.Account{Name: "ann"}}, ""); !errors.Is(err, auth.ErrRenameUnheard) {
		t.Fatalf("before the pair's word, adding the name gives %v", err)
	}
	removals := follow(t, d, "").Removals()
	background(t, func(ctx context.Context) { removals.Run(ctx, func() {}) })
	must.Await(t, "the pair is asked", func() bool { return len(removals.Renamed()) == 1 })
	old := removals.Renamed()[0]
	old.Next = 3
	must.Succeed(t, removals.NoteRenamed(ctx, old))
	add(t, d, "ann", "")
	hasKey(t, d, "ann", "ann*3")
}

// Bug F14.
func TestADirectoryThatHangsHoldsUpOneDetailAndNotEach(t *testing.T) {
	d := start(t)
	importText(t, d, "anne:::::::pair=p\nanne+own:::::::pair=q\n")
	network := must.Get(wire.New(d.Options.Listen, d.Options.Listen))(t)
	t.Cleanup(network.Close)
	far := *d
	far.Client = must.Get(directory.Open(config.Directory{Endpoints: []string{"http://" + network.Address(wire.A)}}))(t)
	t.Cleanup(far.Close)
	f := follow(t, &far, "")
	f.awaitAnswer(t, "nobody", auth.ErrUnknown)
	must.Get(f.Claims("anne+lists"))(t)

	network.Silence()
	const recipients = 20 // each would wait a second
	began := time.Now()
	for range recipients {
		if _, _, err := auth.New(f.Portion).Lookup("anne+Lists"); err != nil {
			t.Error(err)
		}
	}
	if took := time.Since(began); took > recipients*time.Second/2 {
		t.Errorf("%d recipients took %v", recipients, took)
	}
	network.Heal()
	must.Await(t, "the directory is asked again", func() bool { claimed, _ := f.Claims("anne+own"); return claimed })
}

// Bug F2. Nothing but the pair's own machines knows of its erased names.
func TestANameAddedBetweenAnImportWithNoHistoryAndThePairsStartGetsAKeyOfItsOwn(t *testing.T) {
	d := startBeforePairs(t)
	importText(t, d, "payroll:::::::pair=p members=bob\n")
	add(t, d, "bob", "q")
	must.Succeed(t, d.NoteFormerOwners(t.Context(), "p", []auth.Removed{{Name: "bob", Key: "bob"}}))
	if a := must.Get(d.Account(t.Context(), "bob"))(t); a.Key() == "bob" && a.Held == "" {
		t.Error("the new Bob has the key, and so the rights, of one who was erased")
	}
}

// Bug F2.
func TestOnlyWhileAPairIsJoiningAreKeysSetApart(t *testing.T) {
	d, ctx := startBeforePairs(t), t.Context()
	importText(t, d, "anne:::::::pair=p key=ann\n") // there may have been an ann*1 since
	add(t, d, "ann", "q")
	hasKey(t, d, "ann", auth.KeyOf("ann", auth.SafeGeneration))
	must.Succeed(t, d.Announce(ctx, "p", mailbox.A, []trust.PublicKey{"k"}))
	importText(t, d, "cy:::::::pair=p\n")
	must.Succeed(t, d.Announce(ctx, "q", mailbox.A, []trust.PublicKey{"k"}))
	add(t, d, "bob", "q")
	hasKey(t, d, "bob", "bob")
}

// Bug F2.
func TestAHistoryIsRefusedIfTheFleetHasGivenOutARemovedKey(t *testing.T) {
	d := start(t)
	add(t, d, "bob", "q")
	if err := d.AddFormerOwners(t.Context(), []auth.Removed{{Name: "bob", Key: "bob", At: time.Now()}}); !errors.Is(err, directory.ErrKeyTaken) {
		t.Errorf("the fleet's Bob would have the rights of the lone pair's: %v", err)
	}
}

// Bug F2. The fleet's Bob was there first, and the line names him just as it would if he were meant.
func TestAnImportWithNoHistoryGivesAnAccountOfTheFleetNoRightsOfAnErasedOne(t *testing.T) {
	d := start(t)
	add(t, d, "bob", "q")
	importText(t, d, "payroll:::::::pair=p members=bob\n")
	former := []auth.Removed{{Name: "bob", Key: "bob", At: time.Now()}}
	must.Succeed(t, d.NoteFormerOwners(t.Context(), "p", former))
	for _, k := range must.Get(d.TakenKeys(t.Context(), "p", former))(t) {
		must.Succeed(t, d.DropMember(t.Context(), "p", k.Key, func(string, error) {}))
	}
	if payroll := must.Get(d.Account(t.Context(), "payroll"))(t); payroll.MemberPasswords["bob"] != "" {
		t.Error("the fleet's Bob opens a mailbox that only the erased one was a member of")
	}
}

// Bug A1.
func TestAnAliasHasOneOwnerForRoutersAndServersAlike(t *testing.T) {
	d, ctx := start(t), t.Context()
	leads := func(alias, want string) {
		t.Helper()
		add(t, d, "mark-"+alias+want, "p")
		atlas, f := d.Atlas("", slog.New(slog.DiscardHandler)), follow(t, d, "")
		background(t, atlas.Run)
		f.awaitAnswer(t, "mark-"+alias+want, nil)
		must.Await(t, "the router has a copy", func() bool { return atlas.Claims("mark-" + alias + want) })
		var owners []string
		must.Succeed(t, d.Accounts(ctx, "p", func(a directory.Account) error {
			if a.Record().HasAlias(alias) {
				owners = append(owners, a.Name)
			}
			return nil
		}))
		_, routed, _ := atlas.Place(alias)
		if served, _ := f.Find(alias); routed != want || served.Name != want || len(owners) != 1 {
			t.Errorf("%s is %s's, but is routed to %q, filed with %q, and in the records of %v", alias, want, routed, served.Name, owners)
		}
	}
	importText(t, d, "ann:::::::pair=p aliases=info,sales\nbob:::::::pair=p aliases=info\n") // as in a file, the first line counts
	leads("info", "ann")

	must.Succeed(t, d.Remove(ctx, "ann"))
	importText(t, d, "ann:::::::aliases=sales\nbob:::::::aliases=sales\ncy:::::::pair=p aliases=sales\n") // the first two change nothing
	must.Succeed(t, d.Restore(ctx, must.Get(d.Removed(ctx, "ann"))(t)[0], "test"))
	leads("sales", "cy")
}

// Bug A1. A follower writes each account by itself, so for a moment two may have an alias.
func TestAnAliasIsFoundAfterTheOtherAccountThatHadItHasLostIt(t *testing.T) {
	d, ctx := start(t), t.Context()
	importText(t, d, "ann:::::::pair=p aliases=info\nbob:::::::pair=p\n")
	f := follow(t, d, "")
	f.awaitAnswer(t, "info", nil)
	set := func(name string, aliases ...auth.Alias) {
		must.Get(d.Update(ctx, name, func(a *directory.Account) error { a.Aliases = aliases; return nil }))(t)
	}
	set("bob", auth.Alias{Name: "info"})
	must.Succeed(t, d.SetPassword(ctx, "ann", "{PLAIN}new"))
	set("ann")
	add(t, d, "mark", "p")
	f.awaitAnswer(t, "mark", nil)
	if r, err := f.Find("info"); r.Name != "bob" {
		t.Errorf("the alias leads to %q (%v)", r.Name, err)
	}
}

// Bug A1. An earlier release's import left an alias in the record of each line that had it.
func TestAnAliasThatTwoRecordsAlreadyHaveGoesWhereRoutersSendIt(t *testing.T) {
	d, ctx := start(t), t.Context()
	importText(t, d, "ann:::::::pair=p\nbob:::::::pair=p aliases=info\ncy:::::::pair=p\n")
	f := follow(t, d, "")
	f.awaitAnswer(t, "info", nil)
	for _, name := range []string{"ann", "cy"} {
		must.Get(d.Update(ctx, name, func(a *directory.Account) error { a.Aliases = []auth.Alias{{Name: "info"}}; return nil }))(t)
	}
	add(t, d, "mark", "p")
	f.awaitAnswer(t, "mark", nil)
	var r auth.Record
	must.Eventually(t, func() (err error) {
		r, err = f.Find("info")
		return err
	})
	if r.Name != "bob" {
		t.Errorf("the alias leads to %s", r.Name)
	}
	d.Stop()
	f.awaitAnswer(t, "info", auth.ErrBusy)
}

// Bug F14.
func TestADatabasesAddressThatWaitsForACommandIsDeferredInAFleet(t *testing.T) {
	d, ctx := start(t), t.Context()
	must.Succeed(t, d.RemovePair(ctx, "q"))
	listed := []auth.Record{{Account: auth.Account{Name: "first"}, FromDatabase: true}, {Account: auth.Account{Name: "ann"}, FromDatabase: true, ID: "2"}}
	must.Get(d.CopyDatabase(ctx, listed))(t)
	listed[1].Name = "first+last"
	must.Get(d.CopyDatabase(ctx, listed))(t)
	f := follow(t, d, "")
	f.awaitAnswer(t, "nobody", auth.ErrUnknown)
	if a, _, err := auth.New(f.Portion).Lookup("first+last"); !errors.Is(err, auth.ErrBusy) {
		t.Errorf("its mail goes to %q (%v)", a.Name, err)
	}
	must.Succeed(t, d.Rename(ctx, "ann", "first+last"))
	f.awaitAnswer(t, "first+last", nil)
}

// Bug F9. A side that runs an earlier release writes a removal back without the fields that it doesn't know.
func TestAnEarlierReleasesNoteIsNotTakenForAForgery(t *testing.T) {
	d, ctx := start(t), t.Context()
	add(t, d, "ann", "p")
	must.Get(d.Update(ctx, "ann", func(a *directory.Account) error {
		a.Locked, a.FormerIDs, a.LeftOn, a.Stayed = true, []string{"1"}, []string{"q"}, "a freeze"
		return nil
	}))(t)
	must.Succeed(t, d.Remove(ctx, "ann"))

	const path = "/twinbox/1/removed/p/ann"
	raw := must.Get(etcd.NewFromURLs(d.Config.Endpoints))(t)
	defer raw.Close()
	var record map[string]any
	must.Succeed(t, json.Unmarshal(must.Get(raw.Get(ctx, path))(t).Kvs[0].Value, &record))
	for _, field := range []string{"locked", "former_ids", "left_on", "stayed"} {
		delete(record["account"].(map[string]any), field)
	}
	must.Get(raw.Put(ctx, path, string(must.Value(json.Marshal(record)))))(t)

	must.Succeed(t, d.Restore(ctx, must.Get(d.Removed(ctx, "ann"))(t)[0], "test"))
	if a := must.Get(d.Account(ctx, "ann"))(t); !a.Locked || len(a.FormerIDs) != 1 || len(a.LeftOn) != 1 || a.Stayed == "" {
		t.Errorf("the account has come back as %+v", a)
	}
}

// Bug F2.
func TestAMemberWhoWasNamedWhileAPairWasJoiningGetsThatKeyLater(t *testing.T) {
	d, ctx := start(t), t.Context()
	importText(t, d, "bob:::::::pair=p\n")
	add(t, d, "team", "p", "ann")
	raw := must.Get(etcd.NewFromURLs(d.Config.Endpoints))(t)
	defer raw.Close()
	must.Get(raw.Delete(ctx, "/twinbox/1/joining/", etcd.WithPrefix()))(t) // as follows the pair's start
	add(t, d, "ann", "p")
	add(t, d, "cy", "p")
	hasKey(t, d, "ann", must.Get(d.Account(ctx, "team"))(t).Members[0])
	hasKey(t, d, "cy", "cy")
}

// Bug F9. An earlier release's commands neither take a seal away at a restore, nor write one at the next removal.
func TestASealOfAnEarlierRemovalIsNotHeldAgainstTheNext(t *testing.T) {
	d, ctx := start(t), t.Context()
	raw := must.Get(etcd.NewFromURLs(d.Config.Endpoints))(t)
	defer raw.Close()
	const path = "/twinbox/1/seal/ann"
	restore := func() error { return d.Restore(ctx, must.Get(d.Removed(ctx, "ann"))(t)[0], "test") }
	add(t, d, "ann", "p")
	must.Succeed(t, d.Remove(ctx, "ann"))
	first := string(must.Get(raw.Get(ctx, path))(t).Kvs[0].Value)
	must.Succeed(t, errors.Join(restore(), d.SetPassword(ctx, "ann", "{PLAIN}new"), d.Remove(ctx, "ann")))
	must.Get(raw.Put(ctx, path, first))(t)

	must.Succeed(t, restore())
	if a := must.Get(d.Account(ctx, "ann"))(t); a.Password != "{PLAIN}new" {
		t.Errorf("the account has come back as %+v", a)
	}
}

// Bug KL11. Another pair may have been given that name meanwhile.
func TestWithoutTheDirectoryOnlyADetailThatItHasDeniedIsOne(t *testing.T) {
	d, path := start(t), filepath.Join(t.TempDir(), "share")
	add(t, d, "anne", "p")
	f := follow(t, d, path)
	f.awaitAnswer(t, "nobody", auth.ErrUnknown)
	_, _, err := auth.New(f.Portion).Lookup("anne+shop")
	must.Succeed(t, errors.Join(err, f.Wait(t.Context(), 1)))
	d.Stop()
	for name, portion := range map[string]*directory.Portion{"running": f.Portion, "restarted": follow(t, d, path).Portion} {
		for address, want := range map[string]error{"anne": nil, "anne+shop": nil, "anne+jones": auth.ErrBusy, "anne+shop+x": auth.ErrBusy} {
			if a, _, err := auth.New(portion).Lookup(address); !errors.Is(err, want) {
				t.Errorf("on a side that is %s, %s goes to %q (%v), want %v", name, address, a.Name, err, want)
			}
		}
	}
}
