package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// checkDeleted has each side, alone, list the deleted mail that it could bring back. That reads the start of each body.
func (r *rig) checkDeleted(ctx context.Context) error {
	want := map[mail.Token]bool{}
	for token := range r.expunged.Range {
		want[token.(mail.Token)] = true
	}
	if len(want) == 0 || r.pair == nil || r.admin == "" || strings.Contains(r.Config, "keep_deleted") {
		return nil
	}
	r.say("checking %d deleted messages on each side alone", len(want))
	var sides errgroup.Group
	var found atomic.Int64
	for _, s := range r.servers() {
		sides.Go(func() error {
			n, err := wronglyKept(ctx, s, want)
			found.Add(int64(n))
			return err
		})
	}
	if err := sides.Wait(); err != nil {
		return err
	}
	wrong := int(found.Load())
	r.figures.add("deleted_messages", len(want))
	r.figures.add("wrong_deleted", wrong)
	if wrong > 0 {
		return r.note(fmt.Errorf("%w: %d deleted messages are missing from a side, can't be read, or are kept twice", errWrong, wrong))
	}
	return nil
}

func wronglyKept(ctx context.Context, s *pair.Server, want map[mail.Token]bool) (wrong int, _ error) {
	out, failure := s.Command(ctx, "undelete", "--all", "--dry-run", "--alone", "--json")
	times := map[mail.Token]int{}
	for line := range bytes.Lines(out) {
		var found struct {
			MessageID string `json:"message_id"`
		}
		if json.Unmarshal(line, &found) != nil {
			continue
		}
		if token, ok := mail.TokenOf([]byte("Message-ID: <" + strings.TrimPrefix(found.MessageID, "<"))); ok {
			times[token]++
		}
	}
	for token := range want {
		if times[token] != 1 {
			wrong++
		}
	}
	if failure != nil && wrong == 0 {
		return 0, fmt.Errorf("twinbox undelete on side %v: %w: %s", s.Side, failure, out[max(0, len(out)-500):])
	}
	return wrong, nil
}
