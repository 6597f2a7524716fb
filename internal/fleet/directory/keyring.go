package directory

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/support/trust"
)

func sideName(pair string, side mailbox.Side) string { return pair + "/" + side.String() }

func decodeKeys(value string) (keys []trust.PublicKey) {
	for key := range strings.FieldsSeq(value) {
		keys = append(keys, trust.PublicKey(key))
	}
	return keys
}

// Announce records the public keys by which a side proves that it is of its pair.
// The pair need not have been added yet.
func (c *Client) Announce(ctx context.Context, pair string, side mailbox.Side, keys []trust.PublicKey, guards ...Guard) error {
	var value string
	for _, key := range keys {
		value += string(key) + "\n"
	}
	// Every server watches these, so one that only restarts mustn't write.
	name := publicKey + sideName(pair, side)
	_, err := guarded(ctx, c, guards, etcd.OpTxn([]etcd.Cmp{etcd.Compare(etcd.Value(name), "=", value)}, nil, []etcd.Op{etcd.OpPut(name, value)}))
	return err
}

// PublicKeys returns what a pair's sides have announced.
func (c *Client) PublicKeys(ctx context.Context, pair string) (keys []trust.PublicKey, err error) {
	_, err = c.scan(ctx, publicKey+pair+"/", func(name string, value []byte, _ int64) error {
		if name == mailbox.A.String() || name == mailbox.B.String() { // the pair can write anything here
			keys = append(keys, decodeKeys(string(value))...)
		}
		return nil
	})
	return keys, err
}

// Keyring is a copy of the public keys of all pairs, and the way to call those pairs.
type Keyring struct {
	copy     *mirror
	pairs    *mirror // those that have been added; others may have keys too
	we       func() trust.Identity
	written  sync.Map // sideName -> the revision of its keys
	channels sync.Map // pair -> *trust.Channel

	decoding  sync.Mutex
	decoded   *bulletin
	decodedAt int64
}

// Keyring reads the copy in a file, unless that is "". Run keeps it up to date.
// Its channels show the identity that we returns, or none if that is nil.
func (c *Client) Keyring(path string, we func() trust.Identity, log *slog.Logger) *Keyring {
	k := &Keyring{copy: c.mirror(publicKey, path, time.Second, func(_, _ string) {}, log), we: we}
	k.pairs = c.mirror(pairKey, "", 0, func(_, _ string) {}, slog.New(slog.DiscardHandler))
	k.copy.dated = func(name string, revision int64) {
		if strings.Count(name, "/") == 1 {
			k.written.Store(name, revision)
		}
	}
	c.keyring.Store(k)
	return k
}

// Run follows the directory until ctx ends.
func (k *Keyring) Run(ctx context.Context) {
	var pairs sync.WaitGroup
	pairs.Go(func() { k.pairs.run(ctx) })
	k.copy.run(ctx)
	pairs.Wait()
	for _, channel := range k.channels.Range {
		channel.(*trust.Channel).Close()
	}
}

// OfSide returns what one side has announced.
func (k *Keyring) OfSide(pair string, side mailbox.Side) []trust.PublicKey {
	value, _ := k.copy.get(sideName(pair, side))
	return decodeKeys(value)
}

// OfPair returns what either side has announced. The two differ only during a rotation.
func (k *Keyring) OfPair(pair string) []trust.PublicKey {
	return slices.Concat(k.OfSide(pair, mailbox.A), k.OfSide(pair, mailbox.B))
}

// Channel returns one on which only that pair's servers can answer.
func (k *Keyring) Channel(pair string) *trust.Channel {
	channel, found := k.channels.Load(pair)
	if !found {
		channel, _ = k.channels.LoadOrStore(pair, trust.NewChannel(trust.Ends{We: k.we, They: func() []trust.PublicKey { return k.OfPair(pair) }}))
	}
	return channel.(*trust.Channel)
}
