package disk

import (
	"sync/atomic"
	"time"
)

var started = time.Now()

// Pulse remembers when a disk last finished something. That tells one that hangs from one that is only slow:
// behind a queue of large writes, a single sync may take many seconds. The zero Pulse has never beaten.
type Pulse struct{ last atomic.Int64 }

// Beat notes that a sync has finished, or a write that can't run far ahead of the disk.
func (p *Pulse) Beat() { p.last.Store(int64(time.Since(started))) }

// Quiet returns how long ago that last was.
func (p *Pulse) Quiet() time.Duration { return time.Since(started) - time.Duration(p.last.Load()) }
