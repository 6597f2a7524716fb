package offsite

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/ops/backup"
)

// Bug K60.
func TestDamageToAnEndOfAnEncryptedPackCostsOnlyTheMailThere(t *testing.T) {
	to := new(inMemory)
	s := newSite(t, to)
	key := must.Get(age.GenerateHybridIdentity())(t)
	s.options.To, s.identities = must.Get(backup.ParseRecipients([]string{key.Recipient().String()}))(t), backup.Identities{key}
	for range 4 {
		s.deliver(2 * ageChunk)
	}
	must.Succeed(t, s.start())
	must.Succeed(t, s.takeRound(0))
	pack := must.Get(to.List(t.Context(), packsDir))(t)[0]
	whole := must.Get(get(t.Context(), to, pack))(t)
	head := len(must.Get(backup.HeadOf(whole))(t))
	flipped := func(places ...int) []byte {
		data := bytes.Clone(whole)
		for _, at := range places {
			data[at] ^= 1
		}
		return data
	}
	for where, c := range map[string]struct {
		data []byte
		left int
	}{
		"its first byte": {flipped(0), 4},
		"its key":        {flipped(head / 2), 4},
		"its nonce":      {flipped(head - 1), 4},
		"its last byte":  {flipped(len(whole) - 1), 3},
		"its length":     {whole[:len(whole)-1000], 3},
		"both ends":      {flipped(0, len(whole)-1), 3},
	} {
		must.Succeed(t, to.Put(t.Context(), pack.Name, c.data))
		left := 0
		for i, text := range must.Get(s.restore(to, 0, time.Time{}))(t) {
			if strings.HasSuffix(text, s.inbox[i]) {
				left++
			}
		}
		if left != c.left {
			t.Errorf("damage to %s has left %d messages, want %d", where, left, c.left)
		}
	}
}
