package doveconf

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func load(t *testing.T, doveconf string) (*config.Config, string) {
	text := must.Get(Convert(doveconf, "b"))(t)
	path := filepath.Join(t.TempDir(), "twinbox.toml")
	must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
	return must.Get(config.Load(path))(t), text
}

func TestASiteWithSQLUsersAndPostfix(t *testing.T) {
	pairtest.Need(t, "doveconf", "dovecot-imapd")
	for _, flag := range []string{"-n", "-nP"} { // the second shows passwords
		printed := string(must.Get(exec.Command("doveconf", flag, "-c", "testdata/site.conf").Output())(t))
		// Dovecot refuses that protocol unless its package is installed.
		c, text := load(t, strings.Replace(printed, "protocols = imap", "protocols = sieve imap", 1))
		for want, got := range map[string]any{
			"10.0.0.1:10143":                               c.IMAP.Listen,
			"192.0.2.1:993,[2001:db8::1]:993":              c.IMAP.ListenTLS,
			"192.0.2.1:110,[2001:db8::1]:110":              c.POP3.Listen,
			"192.0.2.1:4190,[2001:db8::1]:4190":            c.Sieve.Listen,
			"[10.0.0.5/32] [10.0.0.0/8]":                   fmt.Sprint(c.IMAP.ProxyFrom, c.IMAP.PlainFrom),
			"unix:/var/spool/postfix/private/dovecot-lmtp": c.LMTP.Listen,
			"unix:/var/spool/postfix/private/auth":         c.SASL.Listen,
			"127.0.0.1:12340 2GiB 552 true 100000 50MiB":   fmt.Sprint(c.Quota.Listen, c.Quota.Default, c.Quota.Reply, c.Quota.AtRcpt, c.MaxAccountMessages, c.MaxMessageSize),
			"104857600":                              c.Quota.Extra["Trash"].Of(1),
			"mail-b.example.org:7001":                c.Peer.Address,
			"database.toml masters":                  filepath.Base(c.Database) + " " + filepath.Base(c.Login.Masters),
			"[/etc/dovecot/spam.sieve]127.0.0.1:587": fmt.Sprint(c.Sieve.Before, c.Sieve.Relay),
			"map[Trash:720h0m0s]":                    c.Autoexpunge,
		} {
			if fmt.Sprint(got) != want {
				t.Errorf("got %v, want %s", got, want)
			}
		}
		_, notCarried, _ := strings.Cut(text, "NOT CARRIED")
		notCarried, _, _ = strings.Cut(notCarried, "Not needed")
		for _, setting := range []string{"plugin: fts = solr", "sieve_before2", "separator = .", "mailbox Old*: autoexpunge",
			"passdb: driver = static", "protocol imap: mail_max_userip_connections = 50"} {
			if !strings.Contains(notCarried, setting) {
				t.Errorf("it doesn't say that it has not carried %s:\n%s", setting, text)
			}
		}
		if strings.Contains(text, "hush") {
			t.Errorf("it repeats a password:\n%s", text)
		}
	}
}

func TestWhatDovecotDoesByDefault(t *testing.T) {
	c, text := load(t, "passdb {\n  driver = pam\n}\n")
	if got := fmt.Sprint(c.IMAP.Listen, c.IMAP.ListenTLS, c.Quota.Reply); got != ":143  452" || !strings.Contains(text, "twinbox account add") {
		t.Errorf("got %s from\n%s", got, text)
	}
}

func TestPublicFoldersAreLeftToDo(t *testing.T) {
	if _, text := load(t, "namespace {\n  prefix = Team/\n  type = public\n}\n"); !strings.Contains(text, "under Team/") {
		t.Errorf("got\n%s", text)
	}
}

func TestOtherInputIsRefused(t *testing.T) {
	for _, text := range []string{"", "service imap {\n  user = x\n", "!include conf.d/*.conf\n", "# 2.4.1: /etc/dovecot/dovecot.conf\nssl = yes\n"} {
		if _, err := Convert(text, "a"); err == nil {
			t.Errorf("took %q", text)
		}
	}
}

func TestADetailChoosesAFolderOnlyIfItDidInDovecot(t *testing.T) {
	for doveconf, want := range map[string]bool{
		"protocols = imap lmtp\n":                                   false,
		"lmtp_save_to_detail_mailbox = yes\n":                       true,
		"protocol lmtp {\n  lmtp_save_to_detail_mailbox = yes\n}\n": true,
	} {
		if c, text := load(t, doveconf); c.LMTP.FileByDetail != want {
			t.Errorf("from\n%s\nit made\n%s", doveconf, text)
		}
	}
}

func TestWhatIsNotCarriedIsRanked(t *testing.T) {
	_, text := load(t, "log_path = /var/log/mail\nimap_id_send = name *\nplugin {\n  fts = solr\n  imapsieve_mailbox1_name = Junk\n"+
		"  quota2 = dict:Domain quota:%d:proxy::sql\n  mail_crypt_global_private_key = hush\n}\n")
	rest := text
	for _, want := range []string{"[junk]", "NOT CARRIED", "clear text", "mail_crypt_global_private_key = ...", "rules on quotas", "quota2", "fts",
		"NOT CARRIED", "imap_id_send", "NOT CARRIED", "log_path"} {
		var found bool
		if _, rest, found = strings.Cut(rest, want); !found {
			t.Fatalf("%q is not in its place:\n%s", want, text)
		}
	}
}

// Bug O5. Two settings are counted as carried, and so are named nowhere in the notes, though they mean something else here. An autoexpunge age of
// over 4,095 of its unit becomes 4,095, so mail is deleted early. A quota that Dovecot only counts (noenforcing) is enforced, with bounces.
func TestAnAutoexpungeAgeIsNeverShortened(t *testing.T) {
	for printed, age := range map[string]time.Duration{"30 days": 30 * day, "7300 days": 7300 * day, "10000 mins": 10000 * time.Minute} {
		c, _ := load(t, "namespace inbox {\n  inbox = yes\n  mailbox Archive {\n    autoexpunge = "+printed+"\n  }\n}\n")
		if got, carried := c.Autoexpunge["Archive"]; carried && got.Duration != age {
			t.Errorf("Dovecot keeps mail for %s, and Twinbox for %.1f days", printed, got.Hours()/24)
		}
	}
}

// Bug O5.
func TestAQuotaThatDovecotDoesNotEnforceBouncesNoMail(t *testing.T) {
	c, text := load(t, "mail_plugins = quota\nplugin {\n  quota = count:User quota:noenforcing\n  quota_rule = *:storage=1G\n}\n")
	if c.Quota.Default > 0 && c.Quota.Reply == config.BounceFull && !strings.Contains(text, "noenforcing") {
		t.Errorf("mail for an account of over %v gets %v, and no note says so:\n%s", c.Quota.Default, c.Quota.Reply, text)
	}
}

// Bug O5.
func TestASettingIsCarriedExactlyOrNamed(t *testing.T) {
	const rule = "  quota_rule = *:storage=1G\n"
	const quota = "plugin {\n  quota = count:User\n" + rule + "}\n"
	expire := func(name, age string) string {
		return "namespace inbox {\n  inbox = yes\n  mailbox " + name + " {\n    autoexpunge = " + age + "\n  }\n}\n"
	}
	for doveconf, named := range map[string]string{
		quota: "quota_rule",
		"mail_plugins = quota\nprotocol lmtp {\n  mail_plugins = sieve\n}\n" + quota:                     "quota_rule",
		"protocol imap {\n  mail_plugins = quota\n}\n" + quota:                                           "quota_rule",
		"mail_plugins = quota\nprotocol lmtp {\n  quota_full_tempfail = yes\n}\n" + quota:                "quota_rule",
		"mail_plugins = quota\nplugin {\n  quota = fs:Disk\n" + rule + "}\n":                             "quota_rule",
		"mail_plugins = quota\nplugin {\n  quota = count:Shared:ns=Team/\n" + rule + "}\n":               "quota_rule",
		"mail_plugins = quota\nplugin {\n  quota = count:U\n" + rule + "  quota_rule2 = *:bytes=9G\n}\n": "quota_rule =",
		"mail_plugins = quota\nplugin {\n  quota = count:U\n  quota_rule = *:storage=1G:messages=x\n}\n": "quota_rule",
		expire("Trash", "99999 days"): "autoexpunge",
		expire(`\Junk`, "1 days"):     "autoexpunge",
		expire("Trash", "1 days") + "protocol imap {\n" + expire("Trash", "0") + "}\n": "autoexpunge = 1 days",
		expire("Trash", "1 days") + "plugin {\n  lazy_expunge = Kept\n}\n":             "autoexpunge",
		"plugin {\n  sieve_before = /etc/old.sieve\n}\n":                               "sieve_before",
		"protocols = imap submission\n":                                                "submissions",
		"service postlogin {\n  executable = script-login /bin/deny\n}\n":              "/bin/deny",
	} {
		c, text := load(t, doveconf)
		if notes, _, _ := strings.Cut(text, "Not needed"); c.Quota.Default > 0 || len(c.Autoexpunge) > 0 || !strings.Contains(notes, named) {
			t.Errorf("from\n%s\nit made\n%s", doveconf, text)
		}
	}
	if c, _ := load(t, expire("Trash", "7300 days")); c.Autoexpunge["Trash"].Duration != 7300*day {
		t.Errorf("20 years became %v", c.Autoexpunge)
	}
	if c, text := load(t, "listen = 192.0.2.1, ::\n"); fmt.Sprint(c.IMAP.Listen) != "192.0.2.1:143,[::1]:143" || !strings.Contains(text, "every IPv6") {
		t.Errorf("one IPv4 address became %v", c.IMAP.Listen)
	}
}
