package peer

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Version numbers everything that two servers say to each other, in this
// package and on top of it.
const Version = 10

// The reasons to refuse a server. Each needs an operator.
var (
	ErrWrongKey = errors.New("it has a different key: put the same line in peer.key_file on both sides")
	ErrSameSide = errors.New(`it is the same side as this server: set side = "a" on one and side = "b" on the other`)
	ErrSelf     = errors.New("it is this server itself: set peer.address to where the other side listens")
	ErrVersion  = errors.New("it speaks another protocol version: run the same release on both sides")
)

// An identity proves to the peer who we are, and checks who it is.
//
// Each side's TLS key is derived from the shared key, so both know which public
// key to expect. The certificate's serial number is the protocol version, and
// its subject tells one process from another. TLS signs the certificate along
// with the rest of the handshake (RFC 8446, section 4.4.3), so all of this is
// authenticated without a further round trip.
type identity struct {
	config     *tls.Config
	version    int64
	own, other ed25519.PublicKey
}

func newIdentity(side mailbox.Side, key string, version int64) (*identity, error) {
	key = strings.TrimSpace(key)
	if key == "" {
		return nil, errors.New("the pair's key is empty: put a line of random text in peer.key_file")
	}
	seeds, err := hkdf.Key(sha256.New, []byte(key), nil, "twinbox link keys", 2*ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	own := ed25519.NewKeyFromSeed(seeds[:ed25519.SeedSize])
	other := ed25519.NewKeyFromSeed(seeds[ed25519.SeedSize:])
	if side != mailbox.A {
		own, other = other, own
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(version)}
	template.Subject.CommonName = rand.Text()[:12]
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, own.Public(), own)
	if err != nil {
		return nil, err
	}
	return &identity{
		version: version,
		own:     own.Public().(ed25519.PublicKey),
		other:   other.Public().(ed25519.PublicKey),
		config: &tls.Config{
			MinVersion:   tls.VersionTLS13,
			Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: own}},
			// There is no chain to verify; check does the work. It runs after
			// the handshake, so that both ends learn the reason for a refusal.
			InsecureSkipVerify:          true,
			ClientAuth:                  tls.RequireAnyClientCert,
			CurvePreferences:            []tls.CurveID{tls.X25519},
			SessionTicketsDisabled:      true,
			DynamicRecordSizingDisabled: true,
		},
	}, nil
}

// check says why the holder of a certificate is not our peer, if it isn't.
func (id *identity) check(theirs *x509.Certificate) error {
	switch {
	case bytes.Equal(theirs.Raw, id.config.Certificates[0].Certificate[0]):
		return ErrSelf
	case id.own.Equal(theirs.PublicKey):
		return ErrSameSide
	case !id.other.Equal(theirs.PublicKey):
		return ErrWrongKey
	case theirs.SerialNumber.Cmp(big.NewInt(id.version)) != 0:
		return fmt.Errorf("%w (it has %v, this server has %d)", ErrVersion, theirs.SerialNumber, id.version)
	}
	return nil
}
