// Package authority does all that needs etcd's root in a fleet of hosts: it makes the roles, and signs the certificates by which etcd
// knows hosts and pairs. Healing needs none of it. See journal/hosts-keys.md.
package authority

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// The files of a Folder. Each user's has its certificate and its key.
const (
	CAFile          = "ca.pem"
	MemberFile      = "member.pem" // for etcd itself
	MemberKeyFile   = "member.key"
	OperatorFile    = "operator.token"
	EnvironmentFile = "env" // with which a shell's commands work on the fleet
	caKeyFile       = "ca.key"
	endpointsFile   = "endpoints"
)

// MemberName is the common name of etcd's own certificate. No user has it, so it opens only the members' port.
const MemberName = "twinbox-etcd"

// forGood is the life of all but a token. A certificate is revoked by deleting its user.
const forGood = 100 * 365 * 24 * time.Hour

// A Folder has the authority's key, and the credentials of the fleet's own services.
type Folder string

// Path returns that of one of its files.
func (f Folder) Path(name string) string { return filepath.Join(string(f), name) }

func (f Folder) write(name string, text []byte) error {
	return errors.Join(disk.ReplaceFile(vfs.Default, f.Path(name), string(text)), disk.SyncDir(vfs.Default, string(f)))
}

// Certify makes the authority, unless the folder has one, and a certificate for etcd's members at some names or addresses.
func (f Folder) Certify(members ...string) error {
	s, err := f.found()
	if err != nil {
		return err
	}
	template := newTemplate(MemberName, forGood)
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	for _, name := range members {
		if ip := net.ParseIP(name); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if config.IsHost(name) {
			template.DNSNames = append(template.DNSNames, name)
		} else {
			return fmt.Errorf("%q is not a machine's name or address", name)
		}
	}
	key := newKey()
	certificate, err := s.sign(template, key.Public())
	if err != nil {
		return err
	}
	return errors.Join(f.write(MemberKeyFile, keyPEM(key)), f.write(MemberFile, certificatePEM(certificate)))
}

// found returns the folder's authority, which it makes if there is none.
func (f Folder) found() (signer, error) {
	if _, err := os.Stat(f.Path(CAFile)); !errors.Is(err, fs.ErrNotExist) {
		return f.signer()
	}
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return signer{}, err
	}
	key, template := newKey(), newTemplate("Twinbox fleet "+rand.Text()[:8], forGood)
	template.IsCA, template.BasicConstraintsValid, template.MaxPathLenZero, template.KeyUsage, template.ExtKeyUsage = true, true, true, x509.KeyUsageCertSign, nil
	certificate, err := signer{template, key}.sign(template, key.Public())
	if err == nil {
		err = f.write(caKeyFile, keyPEM(key))
	}
	if err == nil {
		err = f.write(CAFile, certificatePEM(certificate))
	}
	if err != nil {
		return signer{}, err
	}
	return f.signer()
}

func (f Folder) signer() (signer, error) {
	both, err := tls.LoadX509KeyPair(f.Path(CAFile), f.Path(caKeyFile))
	if err != nil {
		return signer{}, fmt.Errorf("reading the fleet's authority, which `twinbox fleet certificates` makes: %w", err)
	}
	return signer{both.Leaf, both.PrivateKey}, nil
}

// As returns how one of the fleet's own users reaches the directory.
func (f Folder) As(user string) (config.Directory, error) {
	text, err := os.ReadFile(f.Path(endpointsFile))
	if err != nil {
		return config.Directory{}, fmt.Errorf("run `twinbox fleet init` first, or copy its folder here: %w", err)
	}
	return f.at(strings.Fields(string(text)), user), nil
}

func (f Folder) at(endpoints []string, user string) config.Directory {
	return Reach(endpoints, f.Path(CAFile), f.Path(user+".pem"))
}

// Reach names the files only for an etcd that has TLS.
func Reach(endpoints []string, ca, credential string) config.Directory {
	if isOpen(endpoints) {
		return config.Directory{Endpoints: endpoints}
	}
	return config.Directory{Endpoints: endpoints, CAFile: ca, CertFile: credential, KeyFile: credential}
}

// isOpen reports whether etcd has no TLS, and so no users.
func isOpen(endpoints []string) bool {
	return slices.ContainsFunc(endpoints, func(e string) bool { return strings.HasPrefix(e, "http://") })
}

type signer struct {
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

func (s signer) sign(template *x509.Certificate, key crypto.PublicKey) ([]byte, error) {
	return x509.CreateCertificate(rand.Reader, template, s.certificate, key, s.key)
}

// newTemplate is for a client, so that no host can pose as etcd. It allows for a clock that is a day behind.
func newTemplate(name string, life time.Duration) *x509.Certificate {
	return &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(-24 * time.Hour), NotAfter: time.Now().Add(life),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
}

func newKey() *ecdsa.PrivateKey {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // it can't fail
	return key
}

func keyPEM(key crypto.PrivateKey) []byte {
	der, _ := x509.MarshalPKCS8PrivateKey(key) // ours are all of a kind that it knows
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

func certificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// Credential returns the text of a file with a certificate and its key.
func Credential(certificate []byte, key crypto.PrivateKey) []byte {
	return append(certificatePEM(certificate), keyPEM(key)...)
}
