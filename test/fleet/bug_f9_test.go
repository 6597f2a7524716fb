// Under etcd's roles a pair may write the records of its removed accounts, and `account restore` stores whatever account
// such a record holds: with its key, its members and its move. So a pair that has been broken into waits for a restore,
// and thereby gets other pairs' password hashes, or has another pair delete the mail of an account there.

package fleet_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// f9Restore removes the first pair's account, lets that pair edit its record, and restores it. The second pair's account has one message.
// It touches only keys that docs/fleet.md lets the first pair touch, and returns that pair's share.
func f9Restore(t *testing.T, edit func(account map[string]any)) (f *fleet.Fleet, share string) {
	f = fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1}})
	ctx, ours := t.Context(), pair.User(0)
	must.Get(f.Run(ctx, "the-victims-secret\n", "account", "passwd", "--scheme", "PLAIN", pair.User(1)))(t)
	must.Succeed(t, delivers(f.Pairs[1].A, pair.User(1), 250))
	must.Get(f.Run(ctx, "", "account", "remove", ours))(t)

	c := must.Get(etcd.New(etcd.Config{Endpoints: []string{f.Endpoint}, Logger: zap.NewNop()}))(t)
	defer c.Close()
	key := "/twinbox/1/removed/" + fleet.PairName(0) + "/" + ours
	var record map[string]any
	must.Succeed(t, json.Unmarshal(must.Get(c.Get(ctx, key))(t).Kvs[0].Value, &record))
	if account, kept := record["account"].(map[string]any); kept {
		edit(account)
	}
	must.Get(c.Put(ctx, key, string(must.Get(json.Marshal(record))(t))))(t)

	_, _ = f.Run(ctx, "", "account", "restore", ours) // to refuse would be right too
	for _, kv := range must.Get(c.Get(ctx, "/twinbox/1/share/"+fleet.PairName(0)+"/", etcd.WithPrefix()))(t).Kvs {
		share += string(kv.Value)
	}
	return f, share
}

func TestBugF9APairLearnsNoOtherPairsHashByARestore(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	_, share := f9Restore(t, func(account map[string]any) { account["members"] = []string{pair.User(1)} })
	if strings.Contains(share, "the-victims-secret") {
		t.Errorf("the first pair's share has the password of an account on the second: %s", share)
	}
}

func TestBugF9APairGetsNoOtherPairsMailByARestore(t *testing.T) {
	t.Parallel()
	f, _ := f9Restore(t, func(account map[string]any) {
		account["key"] = pair.User(1)
		account["move"] = map[string]any{"from": fleet.PairName(0), "to": fleet.PairName(1), "phase": "preparing", "step": "x", "discard": true}
	})
	time.Sleep(5 * time.Second)
	home := f.Pairs[1].Servers()[mailbox.Home(pair.User(1))]
	if err := holds(home, pair.User(1), "the-victims-secret", 1); err != nil {
		t.Errorf("on the second pair: %v", err)
	}
}
