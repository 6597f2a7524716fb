package config

import (
	"maps"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/support/domain"
)

// TLS is the [tls] table: the certificate that IMAP and LMTP clients see.
// With one they can encrypt, and so log in from other machines. The gain was not measured. An idle session with TLS took 45 to 50 KB
// (journal/first-design-catch-up.md). It is off because only the operator has a certificate that clients trust. Set it unless all of
// them come from loopback or through a proxy that ends TLS.
type TLS struct {
	CertFile string `toml:"cert_file"`
	KeyFile  string `toml:"key_file"`
	// Names has others, by the host name that a client asks for (SNI). A name may begin with "*.", for any one label.
	Names map[string]Certificate `toml:"names"`
}

// Certificate is a chain and its key, in PEM.
type Certificate struct {
	CertFile string `toml:"cert_file"`
	KeyFile  string `toml:"key_file"`
}

func (t *TLS) locate(dir string) {
	for name, files := range t.Names {
		locate(dir, &files.CertFile, &files.KeyFile)
		t.Names[name] = files
	}
}

func (k *checker) tls(t TLS) {
	if t.CertFile+t.KeyFile != "" || len(t.Names) > 0 {
		k.required("tls.cert_file", t.CertFile)
		k.required("tls.key_file", t.KeyFile)
	}
	for _, name := range slices.Sorted(maps.Keys(t.Names)) {
		key := "tls.names." + name
		k.want(isDomain(strings.TrimPrefix(name, "*.")), key, `must be a host name in lower case, such as "mail.example.org" or "*.example.org"`)
		k.required(key+".cert_file", t.Names[name].CertFile)
		k.required(key+".key_file", t.Names[name].KeyFile)
	}
}

func isDomain(text string) bool {
	canonical, err := domain.Parse(text)
	return err == nil && canonical == text
}
