package accounts_test

import (
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug F14.
func TestANewRowWithAPlusGetsItsFirstMail(t *testing.T) {
	t.Parallel()
	s := startSite(t, "postgres", true, "1h", first, person{id: 2, name: "smith@x", password: "s"})
	s.answers("smith+lists@x", 250)
	s.db.put(person{id: 3, name: "smith+jones@x", password: "j"})
	s.answers("smith+jones@x", 250)
	s.has("smith+jones@x", "j", 2)
	s.has("smith@x", "s", 2)
}

// Bug AC3.
func TestADatabasesAliasMayLeadToAnyAccount(t *testing.T) {
	t.Parallel()
	s := startSite(t, "postgres", true, "1h", first)
	s.run(s.A, "account add help@x --members first@x")
	s.db.change(`INSERT INTO alias (address, goto) VALUES ('support@x', 'help@x'), ('first+aid@x', 'support@x'),
		('ping@x', 'pong@x'), ('pong@x', 'ping@x');`)
	s.answers("support@x", 250)
	s.answers("first+aid@x", 250)
	s.has("help@x*first@x", first.password, 4)
	s.answers("away@x", 550)
	s.answers("ping@x", 550)
}

// Bug AC11. Bug AC12.
func TestStatusNamesAHashThatCostsTooMuch(t *testing.T) {
	t.Parallel()
	s := startSite(t, "postgres", true, "100ms", first, person{id: 2, name: "ann@x", password: "a"})
	s.db.change("UPDATE mailbox SET password = '{BLF-CRYPT}$2y$31$5vgYGs0l7K/UASmf/iwnfus892AATnFrejbstCNtJvthk033WgmES' WHERE id = 2;")
	s.failsCheck("ann@x: can't log in with a password hash that needs too much")
	s.awaitStatus("ann@x: can't log in with a password hash that needs too much")
	s.answers("ann@x", 250)
}

// Bug CN1. Bug CN2. Bug CN3.
func TestAnIndirectAliasIsKeptLikeAnyOther(t *testing.T) {
	t.Parallel()
	s := startSite(t, "postgres", true, "100ms", first, person{id: 2, name: "ann@x", password: "a", alias: "sales@x"})
	s.run(s.A, "account add help@x --members first@x")
	awaitCopies := func(field string) {
		for _, side := range s.Servers() {
			must.Await(t, "the copy has "+field, func() bool {
				return strings.Contains(string(must.Get(os.ReadFile(copyOf(side)))(t)), field)
			})
		}
		s.comesToAnswer("nobody@x", 550) // for which a side reads its file again
	}
	s.db.change(`UPDATE alias SET goto = 'help@x' WHERE address = 'sales@x';
		INSERT INTO alias (address, goto) VALUES ('first+aid@x', 'sales@x'), ('temp@x', 'help@x');`)
	awaitCopies("indirect_aliases=first+aid@x,sales@x,temp@x")
	s.answers("sales@x", 250)
	s.db.change(`DELETE FROM alias WHERE address = 'temp@x';`)
	awaitCopies("temp@x*")
	s.answers("temp@x", 451)
	s.awaitCalm()
	s.db.kill()
	s.answers("first+aid@x", 250)
	s.has("help@x*first@x", first.password, 4)
}

// Bug PR8.
func TestEitherFormOfADomainShutsAnAccountOut(t *testing.T) {
	t.Parallel()
	const name = "ann@xn--bcher-kva.test"
	s := startSite(t, "postgres", true, "1h", first)
	for _, side := range s.Servers() {
		must.Succeed(t, auth.Edit(copyOf(side), func(e *auth.Editor) error { e.Put(name + ":{PLAIN}a"); return nil }))
	}
	s.comesToAnswer(name, 250)
	s.run(s.A, "account lock ann@bücher.test")
	logsIn(t, s.B, name, "a", refused)
}
