package replica

import (
	"slices"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
)

// The store writes a large commit straight into tables, at half the cost of its log. So the snapshots
// that nobody waits for are installed many to a commit. An account is not locked while its convoy gathers.
// It is while that is installed, so convoys are short, and each worker installs one of its own.
const (
	convoySize = 4 << 10 // messages
	// A convoy that is not full leaves once none has joined it for so long, or at the latest after convoyPatience.
	convoyLull     = 100 * time.Millisecond
	convoyPatience = 2 * time.Second
)

type convoys struct {
	mu        sync.Mutex
	gathering *convoy // or nil
}

type convoy struct {
	members  []member
	messages int64
	began    time.Time
	timer    *time.Timer
	departed bool
	done     chan struct{}
}

// member is an account, and the peer's messages that end its snapshot.
type member struct {
	account  *account
	messages []*protocol.Message
}

// convoyed returns how much mail a snapshot has, if the messages end one that is worth a convoy, or else 0.
func convoyed(messages []*protocol.Message) int64 {
	for _, m := range messages {
		if m.Closing == nil || anyUrgent(messages) {
			continue
		}
		// One that would fill a convoy goes alone, or the others would be locked for as long as it takes.
		if size := m.Closing.Messages; size > protocol.SmallSnapshot && size < convoySize {
			return size
		}
	}
	return 0
}

// takeInConvoy is take, if the messages are convoyed, and hurry stays open until the convoy leaves.
func (l *link) takeInConvoy(a *account, messages []*protocol.Message, hurry <-chan struct{}) (taken bool) {
	size := convoyed(messages)
	if size == 0 {
		return false
	}
	all := &l.convoys
	c := all.join(member{a, messages}, size)
	for {
		select {
		case <-c.timer.C:
			l.pool.Go(func() { l.dispatchConvoy(c) })
		case <-hurry:
			if all.leave(c, a) {
				return false
			}
			hurry = nil
		case <-c.done:
			return true
		}
	}
}

// dispatchConvoy installs one when its turn has come. Until then its members may leave.
func (l *link) dispatchConvoy(c *convoy) {
	l.r.store.AwaitCompactions(l.ctx)
	var departed bool
	l.inBatch(func(b *batch) {
		departed = l.convoys.depart(c)
		if departed {
			l.install(b, c.members)
		}
	})
	if departed {
		close(c.done)
	}
}

func (all *convoys) join(m member, messages int64) *convoy {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.gathering == nil || all.gathering.messages >= convoySize {
		all.gathering = &convoy{began: time.Now(), timer: time.NewTimer(convoyLull), done: make(chan struct{})}
	}
	c := all.gathering
	c.members, c.messages = append(c.members, m), c.messages+messages
	if c.messages >= convoySize {
		c.timer.Reset(0)
	} else {
		c.timer.Reset(min(convoyLull, convoyPatience-time.Since(c.began)))
	}
	return c
}

// depart reports whether the caller is the one to install the convoy. Its members can't change after that.
func (all *convoys) depart(c *convoy) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.gathering == c {
		all.gathering = nil
	}
	first := !c.departed
	c.departed = true
	return first
}

// leave reports false if it is too late.
func (all *convoys) leave(c *convoy, a *account) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if !c.departed {
		c.members = slices.DeleteFunc(c.members, func(m member) bool { return m.account == a })
	}
	return !c.departed
}

// install takes the members' messages with one commit. It locks them in order, as a link that has ended may have a convoy of the same accounts.
func (l *link) install(b *batch, members []member) {
	b.whole = true
	slices.SortFunc(members, func(x, y member) int { return strings.Compare(x.account.name, y.account.name) })
	for _, m := range members {
		l.take(b, m.account, m.messages)
	}
}
