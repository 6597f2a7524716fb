package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/authority"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/trust"
)

// askEvery is how often a request for a certificate is repeated.
const askEvery = 2 * time.Second

// directoryToken gives the key by which etcd knows the holder of a pair's.
func directoryToken(pairKey string) string { return "twinbox directory " + pairKey }

func holderOf(pair, key string) directory.Holder {
	return directory.Holder{IsPair: true, Name: pair, Key: trust.KeyOfToken(directoryToken(key))}
}

func keyID(pairKey string) string { return holderOf("", pairKey).Key.ID() }

func newKey() string { return strings.TrimSpace(string(config.NewKey())) }

// firstKeys returns those for a new copy, newest first.
func (t *tender) firstKeys(ctx context.Context, view directory.View, task healing.Task) ([]string, error) {
	from := task.From
	if from == "" { // a new pair. This host may have lost a key that it has given away
		if from = view.Pairs[t.pair].Order.Hosts[task.Side.Peer()]; view.Hosts[from].Report.Copies[t.pair].Key == "" {
			return []string{newKey()}, nil
		}
	}
	return t.fetch(ctx, view, from, keysWord, t.pair)
}

func (h Home) writeKeys(keys ...string) error {
	for i, key := range slices.Backward(keys) {
		path := h.path(pairKeyFile)
		if i < len(keys)-1 {
			path = config.Peer{KeyFile: path}.NewKeyFile()
		}
		if _, err := update(path, []byte(key+"\n"), forSide); err != nil {
			return err
		}
	}
	return nil
}

// certify asks for the certificates that the directory lacks, and stores that of the oldest key that has one.
func (t *tender) certify(ctx context.Context, order healing.Order) error {
	stored := false
	for _, key := range slices.Backward(t.keys) {
		holder := holderOf(t.pair, key)
		switch badge := t.notices.Badge(holder); {
		case badge == nil && order.Entrusts(t.host.Name) && (time.Since(t.askedAt) > askEvery || t.askedFor != holder):
			t.askedAt, t.askedFor = time.Now(), holder
			return cmp.Or(t.post.Ask(ctx, holder), directory.ErrNoDoorkeeper)
		case badge == nil && order.Entrusts(t.host.Name):
			return directory.ErrNoDoorkeeper
		case badge != nil && !stored:
			if err := t.storeCredential(ctx, badge, key, order); err != nil {
				return err
			}
			stored = true
		}
	}
	return nil
}

// storeCredential restarts a former machine, as its connection to etcd would outlive the certificate that has been revoked.
func (t *tender) storeCredential(ctx context.Context, badge []byte, key string, order healing.Order) error {
	if t.certified == string(badge) {
		return nil
	}
	path, credential := t.home.path(credentialFile), authority.Credential(badge, trust.OfToken(directoryToken(key)).Certificate.PrivateKey)
	if last, err := os.ReadFile(path); err == nil && !bytes.Equal(last, credential) && slices.Contains(order.Former, t.host.Name) {
		if err := t.stop(ctx); err != nil {
			return err
		}
	}
	_, err := update(path, credential, forSide)
	if err == nil {
		t.certified = string(badge)
	}
	return err
}

// rekey gives a former machine the key that its pair has got since. It keeps its own too, which has sealed its stand-in folder.
func (t *tender) rekey(ctx context.Context, view directory.View) (err error) {
	order, wanted := view.Pairs[t.pair].Order, view.KeyOf(t.pair)
	isWanted := func(key string) bool { return keyID(key) == wanted }
	if !slices.Contains(order.Former, t.host.Name) || wanted == "" || slices.ContainsFunc(t.keys, isWanted) {
		return nil
	}
	for _, from := range order.Hosts {
		var keys []string
		if keys, err = t.fetch(ctx, view, from, keysWord, t.pair); err == nil && isWanted(keys[len(keys)-1]) {
			t.Log.Info("a former machine takes the pair's new key, to hand over", "pair", t.pair)
			t.wake.ring()
			return t.home.writeKeys(keys[len(keys)-1], t.keys[0])
		}
	}
	return err
}

// rotate takes a side's part in a change of keys. A seed takes none: it catches up as a side.
func (t *tender) rotate(ctx context.Context, view directory.View) error {
	r, order := t.notices.Rotation(t.pair), view.Pairs[t.pair].Order
	old, side := t.keys[len(t.keys)-1], t.place.Side
	if r.From == "" || order.Hosts[side] != t.host.Name || keyID(old) != r.From {
		return nil
	}
	other, wanted := order.Hosts[side.Peer()], r.To
	if wanted == "" && side == mailbox.B {
		wanted = view.Hosts[other].Report.Copies[t.pair].NextKey
	}
	switch has := keyID(t.keys[0]); {
	case wanted == "" && side == mailbox.A && has == r.From:
		return t.home.writeKeys(newKey(), old)
	case wanted != "" && has != wanted:
		keys, err := t.fetch(ctx, view, other, keysWord, t.pair)
		if err != nil {
			return err
		} else if keyID(keys[0]) != wanted {
			return errors.New(other + " lacks the pair's new key")
		}
		return t.home.writeKeys(keys[0], old)
	case r.Dropped > int(side) && t.copy.NextKey == r.To && t.mayRestart(view):
		return t.dropOldKey(ctx, order)
	}
	return nil
}

// dropOldKey restarts the side, as its link and its connections to etcd would outlive that key.
func (t *tender) dropOldKey(ctx context.Context, order healing.Order) error {
	if err := t.checkStart(ctx); err != nil {
		return err
	}
	if err := t.stop(ctx); err != nil {
		return err
	}
	// The credential first: a side that starts after a crash may have it, and must never keep the old one.
	t.keys = t.keys[:1]
	if err := t.certify(ctx, order); err != nil {
		return err
	}
	keyFile := t.home.path(pairKeyFile)
	t.Log.Info("dropping a pair's old key", "pair", t.pair)
	return rename(config.Peer{KeyFile: keyFile}.NewKeyFile(), keyFile)
}
