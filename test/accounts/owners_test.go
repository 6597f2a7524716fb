package accounts_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// Bug L10. Each side reads its own replica of the database, and b's is stale. `account accept` gives the name a new mailbox, but notes no id
// for it. So side b gives that mailbox the old owner's id and password: the old owner reads the new owner's mail there. Once the
// replica has caught up, status asks for `account accept` again, which would remove the new owner's mailbox.
func TestAStaleReplicaDoesNotLetTheOldOwnerIntoTheNewMailbox(t *testing.T) {
	t.Parallel()
	for name, stale := range map[string]bool{"control": false, "stale": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := site{Pair: pairtest.New(t, pair.Options{}), t: t}
			var replicas []*database
			for _, side := range s.Servers() {
				db, settings := startPostgres(t, side.IMAPS, true), filepath.Join(t.TempDir(), "database.toml")
				db.put(first)
				db.put(person{id: 2, name: "ann@x", password: "old"})
				if side == s.A { // a listing takes a while, as with many accounts, so b hears of a command before a's next one ends
					db.settings = strings.Replace(db.settings, "FROM mailbox m", "FROM pg_sleep(0.3), mailbox m", 1)
				}
				write(t, settings, "refresh = '100ms'\n"+db.settings)
				write(t, copyOf(side), "")
				must.Succeed(t, side.Configure(fmt.Sprintf("accounts = %q\ndatabase = %q\nlogin.max_failures = 100", copyOf(side), settings)))
				replicas = append(replicas, db)
			}
			must.Succeed(t, s.Start(t.Context()))
			for _, side := range s.Servers() {
				must.Await(t, "the old owner logs in", func() bool { got, _ := login(side, "ann@x", "old"); return got == accepted })
			}
			reuse := func(db *database) {
				db.delete(2)
				db.put(person{id: 3, name: "ann@x", password: "new"})
			}

			if reuse(replicas[0]); !stale {
				reuse(replicas[1])
			}
			must.Await(t, "side a takes `account accept`", func() bool { _, err := s.try(s.A, "account accept ann@x"); return err == nil })
			must.Await(t, "the new owner gets mail", func() bool { return deliver(s.A, "ann@x") == 250 })
			time.Sleep(time.Second) // for some of side b's listings
			if got, n := login(s.B, "ann@x", "old"); got == accepted {
				t.Errorf("the old owner's password opens the new owner's mailbox, with %d messages", n)
			}

			if stale {
				reuse(replicas[1])
				time.Sleep(time.Second)
			}
			must.Eventually(t, func() error {
				got, n := login(s.B, "ann@x", "new")
				if got == accepted {
					if n != 1 {
						t.Errorf("the new owner is shown %d messages, want 1", n)
					}
					return nil
				}
				out, _ := s.try(s.B, "status")
				warnings, _, _ := strings.Cut(out, "\n\n")
				return fmt.Errorf("the replica has caught up, and side b answers %s to the new owner:\n%s", got, warnings)
			})
		})
	}
}

// Bug L17. The query has an id, but a new row's is NULL, as when another job fills that column in later. The row is taken for the account
// that had the name before, though that had an id. So the new person opens the old owner's mail, and status goes back to OK.
func TestARowWithoutAnIDDoesNotOpenTheMailOfOneThatHadOne(t *testing.T) {
	t.Parallel()
	for name, id := range map[string]int{"control": 3, "NULL": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, settings := site{Pair: pairtest.New(t, pair.Options{}), t: t}, filepath.Join(t.TempDir(), "database.toml")
			s.db = startPostgres(t, s.A.IMAPS, true)
			s.db.put(first)
			s.db.put(person{id: 2, name: "ann@x", password: "old"})
			write(t, settings, "refresh = '100ms'\n"+strings.Replace(s.db.settings, "m.id,", "NULLIF(m.id, 0) AS id,", 1))
			for _, side := range s.Servers() {
				write(t, copyOf(side), "")
				must.Succeed(t, side.Configure(fmt.Sprintf("accounts = %q\ndatabase = %q", copyOf(side), settings)))
			}
			must.Succeed(t, s.Start(t.Context()))
			s.awaitCalm()
			s.answers("ann@x", 250)

			s.db.delete(2)
			s.awaitStatus("ann@x: no longer in the database")
			s.db.put(person{id: id, name: "ann@x", password: "new"})
			time.Sleep(2 * time.Second) // for some listings
			if got, n := login(s.A, "ann@x", "new"); got == accepted && n > 0 {
				t.Errorf("the new owner is shown %d of the old owner's messages", n)
			}
		})
	}
}

// Bug L3. The database renames ann to anne, and gives "ann" to somebody new. Status then advises two commands, in no order. If
// `account accept ann` comes first it removes Anne's mailbox, though her id is still in the database. She gets an empty one
// at once, status says that all is well, and her mail is erased after keep_removed. No command can give it back to her.
func TestAcceptingANewOwnerDoesNotRemoveARenamedAccount(t *testing.T) {
	t.Parallel()
	rename, accept := "account rename ann@x anne@x", "account accept ann@x"
	for name, commands := range map[string][]string{"control": {rename, accept}, "accept first": {accept, rename, accept}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, "postgres", true, "100ms", first, person{id: 2, name: "ann@x", password: "a"})
			s.answers("ann@x", 250)
			s.db.put(person{id: 2, name: "anne@x", password: "a"})
			s.awaitStatus("twinbox account rename OLD NEW")
			s.db.put(person{id: 3, name: "ann@x", password: "n"})
			s.awaitStatus("ann@x: has another id")

			for _, command := range commands { // one may refuse, and say which comes first
				out, err := s.try(s.A, command)
				t.Logf("%s: %v %s", command, err, out)
				if command == rename && err == nil {
					s.awaitStatus("twinbox account accept")
				}
			}
			s.awaitCalm()
			s.has("ann@x", "n", 0)
			s.has("anne@x", "a", 2)
		})
	}
}

// Bug L3.
func TestAcceptingARenamedAccountsNewNameDoesNotBlockItsRename(t *testing.T) {
	t.Parallel()
	ann := person{id: 2, name: "ann@x", password: "a"}
	s := startSite(t, "postgres", true, "100ms", first, ann)
	s.answers("ann@x", 250)
	ann.name = "anne@x"
	s.db.put(ann)
	s.awaitStatus("has the id of an account with another name")
	if out, err := s.try(s.A, "account accept anne@x"); err == nil {
		t.Errorf("the name has got an empty account: %s", out)
	}
	s.run(s.A, "account rename ann@x anne@x")
	s.awaitCalm()
	s.has("anne@x", "a", 2)
}

// Bug L9. With login_by_bind, a login binds to the entry's name that the last listing had, and never looks at its id. If that entry has since
// been deleted and made again for somebody else, the new person's password opens the old owner's mail, until the next listing.
func TestANewEntryOfTheSameNameDoesNotOpenTheOldOwnersMail(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]string{"control": "ldap by hash", "by bind": "ldap by bind"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, kind, true, "1h", first, person{id: 2, name: "ann@x", password: "old"})
			s.answers("ann@x", 250)
			s.has("ann@x", "old", 2)
			s.db.delete(2)
			s.db.put(person{id: 2, name: "ann@x", password: "new"}) // the same DN, with another entryUUID
			for _, side := range s.Servers() {
				if got, n := login(side, "ann@x", "new"); got == accepted && n > 0 {
					t.Errorf("side %v shows the new owner %d of the old owner's messages", side.Side, n)
				}
			}
		})
	}
}
