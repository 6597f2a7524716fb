package directory

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Only a pair knows what is on its disks, and a command may have nothing but the directory to reach it by. So one
// that would give mail up writes a request there, among the keys that the pair may write, and either side answers.

// request asks for a pair's consent.
type request struct {
	Erase string `json:"erase,omitempty"` // an account's key
	Hold  string `json:"hold,omitempty"`  // or one to put under a legal hold
	// Or else one Side is to Hear of a revision. With none of these, the pair is to be removed.
	Hear     int64        `json:"hear,omitempty"`
	Side     mailbox.Side `json:"side,omitempty"`
	Answered bool         `json:"answered,omitempty"`
	Refusal  string       `json:"refusal,omitempty"`
}

const (
	consentPatience = 15 * time.Second
	holdPatience    = 3 * time.Second
	consentPoll     = 25 * time.Millisecond
)

// ErrNoAnswer is neither consent nor a refusal.
var ErrNoAnswer = errors.New("has not answered: a side is down, apart or catching up, can't reach the directory, or runs 1.1.0")

func requestsTo(pair string) string { return witnessKey + pair + "/request/" }

// AskToErase returns nil if the pair that has an account's mail knows of no legal hold on it.
func (c *Client) AskToErase(ctx context.Context, key string) error {
	pair, err := c.PairOf(ctx, key)
	if err != nil {
		return err
	}
	return c.askConsent(ctx, pair, request{Erase: key})
}

// refusal is a pair's no.
type refusal string

func (r refusal) Error() string { return string(r) }

func (c *Client) askConsent(ctx context.Context, pair string, r request) error {
	return c.askWithin(ctx, consentPatience, pair, r)
}

func (c *Client) askWithin(ctx context.Context, limit time.Duration, pair string, r request) error {
	if keys, err := c.PublicKeys(ctx, pair); err != nil || len(keys) == 0 { // it has never run, or has been removed
		return err
	}
	path := requestsTo(pair) + rand.Text()
	if err := c.putFor(ctx, path, encode(r), 2*consentPatience); err != nil {
		return err
	}
	for deadline := time.Now().Add(limit); !r.Answered; {
		if time.Now().After(deadline) {
			return fmt.Errorf("pair %s %w", pair, ErrNoAnswer)
		}
		sleep.For(ctx, consentPoll)
		got, err := c.get(ctx, path)
		if err == nil && len(got.Kvs) > 0 {
			err = json.Unmarshal(got.Kvs[0].Value, &r)
		}
		if err != nil {
			return err
		}
	}
	if r.Refusal != "" {
		return refusal(r.Refusal)
	}
	return nil
}

// Consenter is a side that answers such requests. An error means that it can't tell yet.
type Consenter interface {
	ObjectToErasing(ctx context.Context, key string) (refusal string, _ error)
	ObjectToRemoval(ctx context.Context) (refusal string, _ error)
	TakeHold(ctx context.Context, key string) error
	Hear(ctx context.Context, asked mailbox.Side, revision int64) error
}

// AnswerRequests answers those to a pair, until ctx ends.
func (c *Client) AnswerRequests(ctx context.Context, pair string, side Consenter) {
	requests := c.mirror(requestsTo(pair), "", 0, func(_, _ string) {}, slog.New(slog.DiscardHandler))
	go requests.run(ctx)
	var seen map[string]string
	for revision, err := requests.beyond(ctx, 0); err == nil; revision, err = requests.beyond(ctx, revision) {
		requests.mu.RLock()
		now := maps.Clone(requests.entries)
		requests.mu.RUnlock()
		for name, text := range now {
			if seen[name] == "" {
				go c.answer(ctx, requestsTo(pair)+name, text, side)
			}
		}
		seen = now
	}
}

func (c *Client) answer(ctx context.Context, path, text string, side Consenter) {
	var r request
	if json.Unmarshal([]byte(text), &r) != nil || r.Answered {
		return
	}
	r.Answered = true
	ctx, cancel := context.WithTimeout(ctx, consentPatience)
	defer cancel()
	for ok := true; ok; ok = sleep.For(ctx, retryPause) {
		var err error
		switch {
		case r.Erase != "":
			r.Refusal, err = side.ObjectToErasing(ctx, r.Erase)
		case r.Hold != "":
			err = side.TakeHold(ctx, r.Hold)
		case r.Hear != 0:
			if err = side.Hear(ctx, r.Side, r.Hear); errors.Is(err, ErrNotAsked) {
				return
			}
		default:
			r.Refusal, err = side.ObjectToRemoval(ctx)
		}
		if err == nil {
			_, err = c.txn(ctx, []etcd.Cmp{etcd.Compare(etcd.Value(path), "=", text)}, []etcd.Op{etcd.OpPut(path, encode(r), etcd.WithIgnoreLease())})
		}
		if err == nil {
			return
		}
	}
}
