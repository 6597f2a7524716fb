package trust

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// ErrImpostor means that whoever answered lacks the key of the pair that was called.
var ErrImpostor = errors.New("what answers there has not proved that it is a server of the pair, so it was told nothing")

// A Channel carries requests to the admin ports of one pair.
// A nil one is plain HTTP with no credentials, which will do for figures on loopback.
type Channel struct {
	ends Ends

	mu        sync.Mutex
	transport *http.Transport
	we, they  []PublicKey // that its connections were made with
}

// Ends describes a channel. Its functions are asked for each request, so keys may change.
type Ends struct {
	We func() Identity // nil to stay anonymous
	// They returns the keys of which the server must hold one. If it is nil anybody may answer:
	// that gives no secret away, but suits only a request and an answer that don't matter.
	They func() []PublicKey
	// Agent is what we say of ourselves, for the server's audit log.
	Agent string
}

// NewChannel makes no connection yet. Those that it makes are kept for a while, so use it again.
func NewChannel(e Ends) *Channel { return &Channel{ends: e} }

// current drops the connections when either end's keys change, as what their handshakes proved may no longer count.
func (c *Channel) current() *http.Transport {
	var we Identity
	var they []PublicKey
	if c.ends.We != nil {
		we = c.ends.We()
	}
	if c.ends.They != nil {
		they = c.ends.They()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.transport != nil {
		if slices.Equal(we.Keys, c.we) && slices.Equal(they, c.they) {
			return c.transport
		}
		c.transport.CloseIdleConnections()
	}
	const patience = 30 * time.Second
	c.we, c.they, c.transport = we.Keys, they, &http.Transport{
		DialContext: (&net.Dialer{Timeout: patience}).DialContext, TLSHandshakeTimeout: patience,
		MaxIdleConnsPerHost: 16, IdleConnTimeout: patience, // less than a server waits
		TLSClientConfig: clientTLS(we, c.ends.They == nil, they),
	}
	return c.transport
}

// ClientTLS is for an anonymous connection on which only the holder of one of the keys can answer.
func ClientTLS(they []PublicKey) *tls.Config { return clientTLS(Identity{}, false, they) }

func clientTLS(we Identity, anybody bool, they []PublicKey) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: ServerName,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &we.Certificate, nil },
		InsecureSkipVerify:   true, // there is no authority to ask: VerifyConnection does the work
		VerifyConnection: func(s tls.ConnectionState) error {
			if !anybody && !Proves(s.PeerCertificates, they...) {
				return ErrImpostor
			}
			return nil
		},
	}
}

// ServerTLS is the other end of ClientTLS.
func (id Identity) ServerTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{id.Certificate}, SessionTicketsDisabled: true}
}

// RoundTrip implements http.RoundTripper. The channel decides the scheme, whatever the URL says.
func (c *Channel) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Del("Authorization") // the handshake says who we are
	if c == nil {
		r.URL.Scheme = "http"
		return http.DefaultTransport.RoundTrip(r)
	}
	r.URL.Scheme = "https"
	if c.ends.Agent != "" {
		r.Header.Set("User-Agent", c.ends.Agent)
	}
	return c.current().RoundTrip(r)
}

// Close ends the connections that are idle.
func (c *Channel) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.transport != nil {
		c.transport.CloseIdleConnections()
	}
}
