package accounts_test

import (
	"strings"
	"testing"
)

const changeAnn = "dn: cn=2,ou=people,dc=example,dc=org\nchangetype: modify\n"

func referral(ou, to string) string {
	return "dn: ou=" + ou + ",ou=people,dc=example,dc=org\nobjectClass: referral\nobjectClass: extensibleObject\nref: " + to + "\n"
}

// Bug L42, as are all of this file.
func TestNoNameIsUnknownWhileLDAPRefersElsewhere(t *testing.T) {
	t.Parallel()
	s := newSite(t, "ldap by hash", true, first)
	s.db.change(referral("dns", "ldap://127.0.0.1:1/DC=DomainDnsZones,DC=example,DC=org"))
	s.db.change(referral("printers", "ldap://127.0.0.1:1/ou=printers"))
	s.start("100ms", strings.Replace(s.db.settings, "[ldap]\n", "[ldap]\nignore_referrals = ['ldap://127.0.0.1:1/ou=printers??sub']\n", 1), "")
	s.answers("nobody@x", 550)

	s.db.change(referral("branch", "ldap://127.0.0.1:1/ou=branch"))
	s.answers("nobody@x", 451)
	s.awaitStatus("refers to ldap://127.0.0.1:1/ou=branch??sub")
	s.failsCheck("ldap.ignore_referrals")
	s.db.put(person{id: 2, name: "ann@x", password: "a"})
	s.comesToAnswer("ann@x", 250)
}

func TestProxyAddressesAreAliases(t *testing.T) {
	t.Parallel()
	for _, name := range []string{`"mail"`, `"proxyAddresses"`} {
		s := newSite(t, "ldap by hash", true, first, person{id: 2, name: "ann@x", password: "a"})
		s.db.change("dn: cn=1,ou=people,dc=example,dc=org\nchangetype: modify\nadd: proxyAddresses\nproxyAddresses: SMTP:first@x\n")
		s.db.change(changeAnn + "add: proxyAddresses\nproxyAddresses: sip:phone@x\nproxyAddresses: smtp:info@x\nproxyAddresses: SMTP:Ann@x\n")
		s.start("1h", strings.NewReplacer("mailLocalAddress", "proxyAddresses", `"mail"`, name).Replace(s.db.settings), "")
		s.db.change(changeAnn + "add: proxyAddresses\nproxyAddresses: smtp:new@x\n")
		s.answers("info@x", 250)
		s.comesToAnswer("new@x", 250)
		s.comesToAnswer("phone@x", 550)
		s.has("ann@x", "a", 4)
	}
}

func TestTheOrderOfAnEntrysNamesChangesNothing(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"entryUUID", ""} {
		s := newSite(t, "ldap by hash", true, first, person{id: 2, name: "ann@x", password: "a"})
		s.db.change(changeAnn + "add: mail\nmail: info@x\n")
		s.start("100ms", neverReused+strings.Replace(s.db.settings, "entryUUID", id, 1), "")
		s.answers("ann@x", 250)
		s.db.change(changeAnn + "replace: mail\nmail: info@x\nmail: new@x\nmail: ann@x\n")
		s.comesToAnswer("new@x", 250)
		s.answers("info@x", 250)
		s.answers("ann@x", 250)
		s.has("ann@x", "a", 8)
		s.awaitCalm()

		s.run(s.A, "account rename ann@x new@x")
		s.awaitCalm()
		s.has("new@x", "a", 8)
	}
}

func TestNobodyLogsInWhomTheDisabledFilterCannotJudge(t *testing.T) {
	t.Parallel()
	s := startSite(t, "ldap by hash", true, "100ms", first, person{id: 2, name: "ann@x", password: "a", disabled: true})
	s.db.change("dn: cn=1,ou=people,dc=example,dc=org\nchangetype: modify\ndelete: employeeType\n")
	s.db.change(changeAnn + "add: description\ndescription: hidden\n")
	s.awaitStatus("ann@x: can't log in, as the database gives no answer to the filter")
	s.failsCheck("ldap.disabled")
	logsIn(t, s.A, "ann@x", "a", refused)
	s.answers("ann@x", 250)
	s.has(first.name, first.password, 0)
}
