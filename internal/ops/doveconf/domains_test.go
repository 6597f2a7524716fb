package doveconf

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

func TestCertificatesAndQuotasOfDomainsAreCarried(t *testing.T) {
	c, text := load(t, `mail_plugins = quota
plugin {
  quota = count:User quota
  quota2 = dict:Domain quota:%d:proxy::sql
  quota2_rule = *:storage=20G
}
ssl_cert = </etc/main.pem
ssl_key = </etc/main.key
local_name "Mail.acme.test *.acme.test" {
  ssl_cert = </etc/acme.pem
  ssl_key = </etc/acme.key
}
local_name beta.test {
  ssl_cert = </etc/beta.pem
  ssl_key = # hidden, use -P to show it
}
`)
	names := c.TLS.Names
	got := strings.Join([]string{names["mail.acme.test"].CertFile, names["*.acme.test"].KeyFile, filepath.Base(names["beta.test"].KeyFile)}, " ")
	if got != "/etc/acme.pem /etc/acme.key beta.test.key" || c.Quota.OfDomain("acme.test") != 20<<30 || strings.Contains(text, "to be weighed") {
		t.Errorf("it made\n%s", text)
	}
}

func TestGraceExtraRoomAndWarningsAreCarried(t *testing.T) {
	for settings, want := range map[string]string{
		"":                   "100 0 []",
		"quota_grace = 50 M": "52428800 0 []",
		"quota_grace = 0\nquota_rule2 = Trash:storage=+100":                                          "0 102400 []",
		"quota_grace = 5%%\nquota_rule3 = Trash:storage=+20%%":                                       "50 200 []",
		"quota_rule2 = Trash:ignore\nquota_warning = -storage=100%% quota-warning below %u":          "100 0 []",
		"quota_warning = storage=95%% quota-warning 95 %u\nquota_warning2 = storage=80%% warn 80 %u": "100 0 [95 80]",
	} {
		c, text := load(t, "mail_plugins = quota\nplugin {\nquota = count:User quota\n"+settings+"\n}\n")
		if got := fmt.Sprint(c.Quota.Grace.Of(1000), c.Quota.Extra["Trash"].Of(1000), c.Quota.Warn); got != want {
			t.Errorf("got %s, want %s, from\n%s", got, want, text)
		}
	}
}
