package node_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/node"
)

// Every step of one account panics on one side, until the bug is cured.
func TestAnAccountThatCannotJoinIsSetAsideAndCostsTheOthersNothing(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*rig){
		"a linked pair": func(r *rig) { r.rejoin(); r.settle() },
		"a catch-up":    func(*rig) {},
		"a rebuild": func(r *rig) {
			r.restore(b, vfs.NewCrashableMem())
			r.start(b)
		},
	} {
		for i := range 4 {
			faulty, broken, other := i%2, accountAt(i/2), accountAt(1-i/2)
			t.Run(fmt.Sprint(name, ", a bug on side ", faulty, ", home ", i/2), func(t *testing.T) {
				t.Parallel()
				story(t, func(r *rig) {
					var bug atomic.Bool
					r.tweak = func(o *node.Options) {
						side := int(o.Side)
						o.ValidityOffset = func(account string) uint32 {
							if side == faulty && account == broken && bug.Load() {
								panic("a bug")
							}
							return 0
						}
					}
					stock(r)
					r.part()
					together(func(account string) { r.must(r.send(a, account, "backlog", 100)) })
					begin(r)
					bug.Store(true)
					if !r.sides[a].Status().Linked {
						r.rejoin()
					}
					r.keepsTheLink(func() {
						stop := r.every(time.Second/2, func(i int, _ *sync.WaitGroup) {
							r.quickly("its mail", func() error { return r.send(1-faulty, broken, fmt.Sprint(i), 100) })
							r.inTime(0, "another's mail", func() error { return r.send(i%2, other, fmt.Sprint(i), 100) })
							r.inTime(0, "another's listing", func() error { return r.current(1-i%2, other) })
							r.inTime(0, "an idle account", func() error { return r.status(i%2, fmt.Sprint("idle", i)) })
						})
						time.Sleep(30*time.Second + time.Second/4)
						for _, server := range r.sides {
							if s := server.Status(); !slices.Equal(s.Aside, []string{broken}) || !s.KeepsUp {
								t.Errorf("the status is %+v", s)
							}
						}
						stop()
						bug.Store(false)
						r.await("another try", func() bool { return len(r.sides[a].Status().Aside)+len(r.sides[b].Status().Aside) == 0 })
						r.converge()
					})
				})
			})
		}
	}
}
