package doveconf

import (
	"strings"
	"testing"
)

// Bug PR10.
func TestASettingThatTheUserDatabaseOverridesIsNotCarried(t *testing.T) {
	const site = "mail_plugins = quota\nplugin {\n  quota = maildir\n  quota_rule = *:storage=10K\n}\n" +
		"namespace inbox {\n  inbox = yes\n  mailbox Trash {\n    autoexpunge = 30 days\n  }\n}\n"
	for line, want := range map[string][2]bool{
		"args = home=/srv/quota/%u":                                     {true, true},
		"args = uid=vmail quota_rule=*:storage=5M":                      {false, true},
		"default_fields = quota_rule=*:storage=5M":                      {false, true},
		"override_fields = namespace/inbox/mailbox/Trash/autoexpunge=0": {true, false},
	} {
		_, text := load(t, site+"userdb {\n  driver = static\n  "+line+"\n}\n")
		if got := [2]bool{strings.Contains(text, "10KiB"), strings.Contains(text, "\n[autoexpunge]")}; got != want {
			t.Errorf("with %s, the quota and the expiry are carried: %v, want %v\n%s", line, got, want, text)
		}
	}
}

// Bug PR13.
func TestTheNoteOnFullTextSearchNamesOurIndex(t *testing.T) {
	if _, text := load(t, "plugin {\n  fts = xapian\n}\n"); !strings.Contains(text, "docs/search.md") {
		t.Error(text)
	}
}
