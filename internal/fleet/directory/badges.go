package directory

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/support/sleep"
	"twinbox.dev/twinbox/internal/support/trust"
)

// A badge is the certificate by which etcd knows a host or a pair. Only root writes one, so a host's is also its registered key.
// See journal/hosts-keys.md.
const (
	badgeKey = root + "badge/" // hostKind, host; or pairKind, pair, "/", the key's ID -> a certificate
	askKey   = root + "ask/"   // joinKind, host, "/", a public key; or hostKind, host, "/", pair, "/", a public key -> a host's terms, until it is answered

	hostKind, pairKind, joinKind = "host/", "pair/", "join/"
)

// A Holder is a host or a pair, with one of its keys.
type Holder struct {
	IsPair bool
	Name   string
	Key    trust.PublicKey
}

func (h Holder) role() role {
	if h.IsPair {
		return pairRole(h.Name)
	}
	return hostRole(h.Name)
}

// user is another for each key, so that deleting it revokes the certificate.
func (h Holder) user() string { return h.role().name + ":" + h.Key.ID() }

func (h Holder) badge() string {
	if h.IsPair {
		return pairKind + h.Name + "/" + h.Key.ID()
	}
	return hostKind + h.Name
}

// read returns a holder's certificate, or nil. A host's is for the key that it joined with, which may be another.
func (h Holder) read(ctx context.Context, c *Client) ([]byte, error) {
	r, err := c.get(ctx, badgeKey+h.badge())
	if err != nil || len(r.Kvs) == 0 {
		return nil, err
	}
	return r.Kvs[0].Value, nil
}

// ErrNoDoorkeeper means that nobody has answered a request for a certificate.
var ErrNoDoorkeeper = errors.New("nobody has signed its certificate: is `twinbox fleet serve` running?")

// Join asks for a host's certificate, with a token's credential, and returns the one that its name then has.
func (h Holder) Join(ctx context.Context, c *Client, terms healing.Terms, within time.Duration) ([]byte, error) {
	asked, err := c.txn(ctx, nil, []etcd.Op{etcd.OpPut(askKey+joinKind+h.Name+"/"+string(h.Key), encode(terms))})
	if err != nil {
		return nil, err
	}
	badge, err := h.read(ctx, c)
	if err == nil && badge == nil && c.awaitEvent(ctx, within, badgeKey+h.badge(), etcd.WithRev(asked.Header.Revision)) {
		badge, err = h.read(ctx, c)
	}
	if err == nil && badge == nil {
		err = ErrNoDoorkeeper
	}
	return badge, err
}

// Ask asks for a pair's certificate.
func (p Post) Ask(ctx context.Context, pair Holder) error {
	_, err := p.Client.txn(ctx, nil, []etcd.Op{etcd.OpPut(askKey+hostKind+p.Host+"/"+pair.Name+"/"+string(pair.Key), "")})
	return err
}

// Warrant returns a pair's order and the host's certificate as they are now, or zero values.
func (p Post) Warrant(ctx context.Context, pair string) (order healing.Order, badge []byte, _ error) {
	r, err := p.Client.txn(ctx, nil, []etcd.Op{etcd.OpGet(orderKey + pair), etcd.OpGet(badgeKey + hostKind + p.Host)})
	if err != nil {
		return order, nil, err
	}
	for _, kv := range r.Responses[0].GetResponseRange().Kvs {
		order = decodeOrZero[healing.Order](kv.Value)
	}
	for _, kv := range r.Responses[1].GetResponseRange().Kvs {
		badge = kv.Value
	}
	return order, badge, nil
}

// A Doorkeeper answers requests for certificates, as root. Any number can run at once.
type Doorkeeper struct {
	Client *Client
	Sign   func(user string, key trust.PublicKey) ([]byte, error)
	Open   bool // etcd has no users
	Log    *slog.Logger
}

const (
	// doorkeeperRest is the longest that it trusts a silent watch.
	doorkeeperRest = 5 * time.Second
	sweepEvery     = time.Minute
)

// Run lasts until ctx ends.
func (d Doorkeeper) Run(ctx context.Context) {
	var swept time.Time
	for ctx.Err() == nil {
		var trouble error
		revision, err := d.Client.scan(ctx, askKey, func(request string, terms []byte, _ int64) error {
			trouble = errors.Join(trouble, d.answer(ctx, request, terms))
			return nil
		})
		if time.Since(swept) > sweepEvery {
			swept, trouble = time.Now(), errors.Join(trouble, d.sweep(ctx), d.believeOnce(ctx))
		}
		if err = errors.Join(err, trouble); err == nil {
			d.Client.awaitEvent(ctx, doorkeeperRest, askKey, etcd.WithPrefix(), etcd.WithRev(revision+1), etcd.WithFilterDelete())
		} else if ctx.Err() == nil {
			d.Log.Warn("can't answer hosts that ask for certificates", "error", err)
			sleep.For(ctx, retryPause)
		}
	}
}

// parseAsk returns who is to get a certificate, and for a pair's the host that asks. etcd lets only that host write there.
func parseAsk(request string) (h Holder, host string, ok bool) {
	switch words := strings.Split(request, "/"); {
	case len(words) == 3 && words[0]+"/" == joinKind:
		h = Holder{Name: words[1], Key: trust.PublicKey(words[2])}
		return h, "", config.IsHostName(h.Name) && h.Key.Valid()
	case len(words) == 4 && words[0]+"/" == hostKind:
		h = Holder{IsPair: true, Name: words[2], Key: trust.PublicKey(words[3])}
		return h, words[1], config.IsPairName(h.Name) && h.Key.Valid()
	}
	return h, "", false
}

func (d Doorkeeper) answer(ctx context.Context, request string, terms []byte) error {
	h, host, allowed := parseAsk(request)
	if allowed && h.IsPair {
		order, badge, err := Post{d.Client, host}.Warrant(ctx, h.Name)
		if err != nil {
			return err
		}
		allowed = badge != nil && order.Entrusts(host)
	}
	if !allowed {
		d.Log.Warn("refused a certificate", "request", fmt.Sprintf("%.200s", request))
	} else if err := d.admit(ctx, h, terms); err != nil {
		return err
	}
	_, err := d.Client.txn(ctx, nil, []etcd.Op{etcd.OpDelete(askKey + request)})
	return err
}

// admit publishes the certificate last, so that it works at once. Of two hosts that ask for one name, the loser's user is of no use without one.
func (d Doorkeeper) admit(ctx context.Context, h Holder, terms []byte) error {
	c, root := d.Client, Root{d.Client}
	badge, err := h.read(ctx, c)
	if err == nil && !h.IsPair && (badge == nil || KeyOfBadge(badge) == h.Key) {
		err = d.noteTerms(ctx, h.Name, terms)
	}
	if err != nil || badge != nil {
		return err
	}
	badge, err = d.Sign(h.user(), h.Key)
	if err == nil && !d.Open {
		err = root.addRole(ctx, h.role())
		if err == nil {
			err = root.addUser(ctx, h.user(), h.role().name, RouterUser)
		}
		if err == nil && h.IsPair {
			err = root.permit(ctx, HealerUser, publicKey+recordName(h.Name), "", etcd.PermissionType(etcd.PermReadWrite))
		}
	}
	if err != nil {
		return err
	}
	if _, err = c.txn(ctx, nil, []etcd.Op{putNew(badgeKey+h.badge(), string(badge))}); err == nil {
		d.Log.Info("signed a certificate", "user", h.user())
	}
	return err
}

// sweep revokes the certificates of pairs that have been taken off the hosts, or whose removal broke off.
func (d Doorkeeper) sweep(ctx context.Context) error {
	badges, err := d.Client.names(ctx, badgeKey+pairKind) // first, as an order comes before its badge
	if err != nil {
		return err
	}
	ordered := map[string]bool{}
	_, err = d.Client.scan(ctx, orderKey, func(pair string, _ []byte, _ int64) error {
		ordered[pair] = true
		return nil
	})
	for _, badge := range badges {
		if pair, _, _ := strings.Cut(badge, "/"); err == nil && !ordered[pair] {
			err = Root{d.Client}.revokeBadges(ctx, pair, "")
		}
	}
	return err
}

// RevokePair shuts all of a pair's keys out of etcd, but for the one with an ID. So it does the user that it had before it was adopted.
func (c Root) RevokePair(ctx context.Context, pair, except string) error {
	isService := pair == RootUser || slices.ContainsFunc(serviceRoles, func(r role) bool { return r.name == pair })
	if err := c.deleteUsers(ctx, func(user string) bool { return user == pair && !isService }); err != nil {
		return err
	}
	return c.revokeBadges(ctx, pair, except)
}

// revokeBadges leaves a user that was made by hand, as the pair may run by hand.
func (c Root) revokeBadges(ctx context.Context, pair, except string) error {
	prefix := pairRole(pair).name + ":"
	err := c.deleteUsers(ctx, func(user string) bool { return strings.HasPrefix(user, prefix) && user != prefix+except })
	if err != nil {
		return err
	}
	badges := badgeKey + pairKind + pair + "/"
	ids, err := c.Client.names(ctx, badges)
	var ops []etcd.Op
	for _, id := range ids {
		if id != except {
			ops = append(ops, etcd.OpDelete(badges+id))
		}
	}
	return errors.Join(err, c.Client.each(ctx, ops))
}

// RevokeHost shuts a host out of etcd, and of other hosts, and frees its name. It is silent from then on.
func (c Root) RevokeHost(ctx context.Context, host string) error {
	if err := c.deleteUsers(ctx, func(user string) bool { return strings.HasPrefix(user, hostRole(host).name+":") }); err != nil {
		return err
	}
	own, report := Post{Host: host}.path(""), Post{Host: host}.path(reportLeaf) // which says what it has had
	return c.Client.each(ctx, []etcd.Op{etcd.OpDelete(askKey+joinKind+host+"/", etcd.WithPrefix()), etcd.OpDelete(askKey+hostKind+host+"/", etcd.WithPrefix()),
		etcd.OpDelete(badgeKey + hostKind + host), etcd.OpDelete(own, etcd.WithRange(report)), etcd.OpDelete(report+"\x00", etcd.WithRange(etcd.GetPrefixRangeEnd(own)))})
}

// Unreported returns the hosts that have a certificate or a wish, and no report. Only root writes those, so no host can hide from this.
func (v View) Unreported(ctx context.Context) (map[string]healing.Host, error) {
	hosts := map[string]healing.Host{}
	names, err := v.client.names(ctx, badgeKey+hostKind)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		hosts[name] = healing.Host{Name: name}
	}
	_, err = v.client.scan(ctx, wishKey+"host/", func(name string, wish []byte, _ int64) error {
		hosts[name] = healing.Host{Name: name, Wish: decodeOrZero[healing.Wish](wish)}
		return nil
	})
	for name := range v.Hosts {
		delete(hosts, name)
	}
	return hosts, err
}

// Entrust writes the first order of a pair that hosts run already, and lists it if need be. It fails with ErrConflict if there is one, or the record has changed.
func (s Seats) Entrust(ctx context.Context, r Reading, o healing.Order) error {
	if err := (Root{s.Client}).revokeBadges(ctx, s.Pair, ""); err != nil { // or the order would keep an earlier one's good
		return err
	}
	ops := []etcd.Op{etcd.OpPut(orderKey+s.Pair, encode(storedOrder{o, r.Term != 0})), putNew(pairKey+s.Pair, encode(Pair{Name: s.Pair}))}
	if next := r.Record; next.Term != 0 {
		next.Hosted = true
		ops = append(ops, s.put(r.successor(seating.ToRegister, next)))
	}
	_, err := guarded(ctx, s.Client, []Guard{s.guard(r), {absent(orderKey + s.Pair)}}, ops...)
	return err
}

// KeyOfBadge returns the key that a certificate is for, or "".
func KeyOfBadge(badge []byte) trust.PublicKey {
	certificate, err := x509.ParseCertificate(badge)
	if err != nil {
		return ""
	}
	return trust.KeyOf(certificate)
}
