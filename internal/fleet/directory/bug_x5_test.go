// With etcd's roles "no pair can write an account". But a pair may write its own records under removed/, and
// `twinbox account restore` makes an account of whatever such a record holds: any key, members and move. So a thief of one
// pair's key gets another pair's password hashes, and can have that pair open any of its mailboxes to a password of his own.

package directory_test

import (
	"encoding/json"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugX5APairCanNotWriteAnAccountByWayOfARestore(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	for name, forged := range map[string]*directory.Account{
		"control": nil,
		"hashes":  {Members: []string{"boss"}},
		"mail":    {AssignedKey: "boss", Password: "{PLAIN}thief", Move: &directory.Move{From: "p", To: "q", Phase: directory.Frozen, Step: "s"}},
	} {
		t.Run(name, func(t *testing.T) {
			d, ctx := start(t), t.Context()
			add(t, d, "ann", "p")
			add(t, d, "boss", "q")
			must.Succeed(t, d.Remove(ctx, "ann"))

			if forged != nil { // by pair p, within the role that docs/fleet.md gives it
				const path = "/twinbox/1/removed/p/ann"
				p := must.Get(etcd.New(etcd.Config{Endpoints: d.Config.Endpoints, Logger: zap.NewNop()}))(t)
				defer p.Close()
				var record map[string]any
				must.Succeed(t, json.Unmarshal(must.Get(p.Get(ctx, path))(t).Kvs[0].Value, &record))
				record["account"] = forged
				must.Get(p.Put(ctx, path, string(must.Value(json.Marshal(record)))))(t)
			}

			if err := d.Restore(ctx, must.Get(d.Removed(ctx, "ann"))(t)[0], "the operator"); err != nil && forged != nil {
				return // to refuse will do
			}
			ann := must.Get(d.AccountAt(ctx, "p", "ann"))(t)
			if hash := ann.MemberPasswords["boss"]; hash != "" {
				t.Errorf("pair p's share now has the password hash of an account of pair q: %s", hash)
			}
			if ann.Move != nil { // the clerk takes this step for it
				ann = must.Get(d.Take(ctx, "p", ann.StepTo(directory.Freeing)))(t)
			}
			if ann.Key() != "ann" || ann.Pair != "p" {
				t.Errorf("pair %s now opens the mail of %q to the login ann, with the password %s", ann.Pair, ann.Key(), ann.Password)
			}
		})
	}
}
