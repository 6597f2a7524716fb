package doveconf

import (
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
