// Package trust lets servers and commands prove who they are over TLS, with no authority and no
// files but the secrets that they have anyway. A secret gives a private key, and is itself never sent.
package trust

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"fmt"
	"math/big"
	"slices"
	"time"
)

// ServerName is the name that a client gives in its handshake to get the pair's own certificate.
// No DNS answers for it (RFC 2606), so no web page can have it.
const ServerName = "pair.twinbox.invalid"

// A PublicKey names the holder of a secret, in a configuration file or in the directory.
// It is a point of P-256, since browsers know no Ed25519.
type PublicKey string

func publicKeyOf(key *ecdsa.PublicKey) PublicKey {
	point, _ := key.Bytes() // nothing, if it is not valid
	return PublicKey(base64.RawURLEncoding.EncodeToString(point))
}

// ID is a short name for it.
func (k PublicKey) ID() string {
	sum := sha256.Sum256([]byte(k))
	return fmt.Sprintf("%x", sum[:16])
}

// Parse fails unless it is Valid.
func (k PublicKey) Parse() (*ecdsa.PublicKey, error) {
	point, err := base64.RawURLEncoding.DecodeString(string(k))
	if err != nil {
		return nil, err
	}
	return ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)
}

// Valid reports whether some secret could have this key.
func (k PublicKey) Valid() bool {
	_, err := k.Parse()
	return err == nil
}

// An Identity is what the holder of some secrets can prove. The zero value proves nothing.
type Identity struct {
	Certificate tls.Certificate
	Keys        []PublicKey // one for each secret
}

// OfPair returns the identity of both servers of a pair. Its keys come newest first.
func OfPair(name string, keys ...string) Identity { return derive("twinbox pair "+name, name, keys) }

// OfToken returns the identity of whoever has a token, or several, newest first.
func OfToken(tokens ...string) Identity { return derive(tokenPurpose, "", tokens) }

// KeyOfToken is a cheap way to OfToken's only key.
func KeyOfToken(token string) PublicKey {
	return publicKeyOf(&privateKey(tokenPurpose, token).PublicKey)
}

const tokenPurpose = "twinbox token"

// derive gives the same bytes every time, so that a client which knows only X.509 can pin the certificate.
func derive(purpose, pair string, secrets []string) (id Identity) {
	var newest *ecdsa.PrivateKey
	for _, secret := range secrets {
		key := privateKey(purpose, secret)
		if newest == nil {
			newest, id.Certificate.PrivateKey = key, key
		}
		template := &x509.Certificate{
			SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: ServerName, OrganizationalUnit: []string{pair}},
			DNSNames:  []string{ServerName},
			NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // no end: RFC 5280, 4.1.2.5
		}
		certificate, err := x509.CreateCertificate(nil, template, template, newest.Public(), key)
		if err != nil {
			panic(err) // only a bug could spoil the template or the keys
		}
		id.Certificate.Certificate = append(id.Certificate.Certificate, certificate)
		id.Keys = append(id.Keys, publicKeyOf(&key.PublicKey))
	}
	return id
}

func privateKey(purpose, secret string) *ecdsa.PrivateKey {
	for try := 0; ; try++ { // one number in 2^32 is too large for the curve
		number, _ := hkdf.Key(sha256.New, []byte(secret), nil, fmt.Sprint(purpose, "/", try), 32) // that length is never refused
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), number); err == nil {
			return key
		}
	}
}

// ClaimedPair returns the pair that a chain says it is of. Only Proves makes that true.
func ClaimedPair(chain []*x509.Certificate) string {
	if len(chain) == 0 || len(chain[0].Subject.OrganizationalUnit) == 0 {
		return ""
	}
	return chain[0].Subject.OrganizationalUnit[0]
}

// KeyOf returns the key that a certificate is for, or "" if that is none of ours.
func KeyOf(c *x509.Certificate) PublicKey {
	if key, ok := c.PublicKey.(*ecdsa.PublicKey); ok {
		return publicKeyOf(key)
	}
	return ""
}

// Proves reports whether the other end of a handshake, which showed a chain, holds one of some keys.
func Proves(chain []*x509.Certificate, keys ...PublicKey) bool {
	return slices.ContainsFunc(keys, func(k PublicKey) bool {
		key, err := k.Parse()
		return err == nil && Vouches(key, chain)
	})
}

// maxChain is a certificate for the newest key, and one in which the key before vouches for that.
const maxChain = 2

// Vouches reports whether key is the one that the handshake was signed with, or has signed a certificate for that one.
//
// So while a key is being replaced, its holder is known both to those who have only the old key and to
// those who have only the new. A new key must never vouch for an old one, which may have been stolen.
func Vouches(key interface{ Equal(crypto.PublicKey) bool }, chain []*x509.Certificate) bool {
	if len(chain) == 0 || len(chain) > maxChain {
		return false
	}
	signer := x509.Certificate{PublicKey: key}
	return key.Equal(chain[0].PublicKey) || slices.ContainsFunc(chain[1:], func(c *x509.Certificate) bool {
		return bytes.Equal(c.RawSubjectPublicKeyInfo, chain[0].RawSubjectPublicKeyInfo) &&
			signer.CheckSignature(c.SignatureAlgorithm, c.RawTBSCertificate, c.Signature) == nil
	})
}
