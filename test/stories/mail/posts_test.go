package mail_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// sendPosts does one round of a side's sender, and counts what the relay would get.
func sendPosts(r *rig.Rig, side int, sent *atomic.Int64) error {
	ids, err := r.Sides[side].Posts(backend.PostID{})
	for _, id := range ids {
		post, err := r.Sides[side].OpenPost(r.T.Context(), id)
		if post != nil && err == nil {
			sent.Add(1)
			post.Mail.Close()
			_, err = r.Sides[side].EndPost(id, false)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// Bug CY3. Each sender finds its side's post while that is still crossing.
func TestARetryThatCrossesItsFirstAttemptIsForwardedOnce(t *testing.T) {
	t.Parallel()
	forwards := map[string]string{"main": `redirect "far@example.net"; keep;`}
	staleScripts{current: forwards}.play(t, func(*rig.Rig) {}, func(r *rig.Rig) {
		const oneWay = 20 * time.Millisecond
		r.Wire.SetRoundTrip(2 * oneWay)
		for i := range 12 {
			var sent atomic.Int64
			var all sync.WaitGroup
			for side, delay := range map[int]time.Duration{i % 2: 0, 1 - i%2: time.Duration(i/2) * oneWay / 4} {
				after := func(pause time.Duration, do func() error) {
					all.Go(func() {
						time.Sleep(pause)
						if err := do(); err != nil {
							r.T.Error(err)
						}
					})
				}
				after(delay, func() error { return offerTo(r, side, fmt.Sprint(i)) })
				after(delay+time.Millisecond, func() error { return sendPosts(r, side, &sent) })
			}
			all.Wait()
			r.Settle()
			for side := range r.Sides {
				r.Must(sendPosts(r, side, &sent))
			}
			if sent.Load() != 1 {
				r.T.Errorf("message %d was forwarded %d times", i, sent.Load())
			}
		}
	})
}
