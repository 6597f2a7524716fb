package doveconf

import (
	"strings"
	"testing"
)

func TestLoginRulesAreCarriedOrLeftToDo(t *testing.T) {
	const sql = "passdb {\n  driver = sql\n  args = /etc/dovecot/sql.conf\n}\n"
	c, text := load(t, "auth_default_realm = example.org\n"+sql+sql+
		"passdb {\n  driver = passwd-file\n  args = /etc/dovecot/deny.%s\n  deny = yes\n}\nplugin {\n  last_login_dict = proxy::sql\n}\n")
	if c.Login.DefaultDomain != "example.org" || strings.Contains(text, "auth_default_realm") {
		t.Errorf("the default domain is %q in\n%s", c.Login.DefaultDomain, text)
	}
	for _, advice := range []string{"--deny", "app_passwords", "enable_pop3", "--import"} {
		if !strings.Contains(text, advice) {
			t.Errorf("it says nothing of %s:\n%s", advice, text)
		}
	}
	c, text = load(t, "auth_default_realm = @example.org\n")
	if c.Login.DefaultDomain != "" || !strings.Contains(text, "auth_default_realm") {
		t.Errorf("the default domain is %q in\n%s", c.Login.DefaultDomain, text)
	}
}
