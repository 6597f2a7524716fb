package filter

import (
	"sync"

	"twinbox.dev/twinbox/internal/frontend/sieve"
)

// generation is how many bytes of scripts are compiled before those that have not been used since are dropped.
const generation = 64 << 20

// cache holds compiled scripts by their text, so nothing in it is ever out of date, and accounts with the same script share it.
type cache struct {
	site sieve.Site

	mu         sync.Mutex
	young, old map[string]compiled
	bytes      int // of the young
}

type compiled struct {
	script *sieve.Script
	err    error
}

func (c *cache) get(text string) compiled {
	c.mu.Lock()
	found, young := c.young[text]
	aged, old := c.old[text]
	c.mu.Unlock()
	switch {
	case young:
		return found
	case old:
		found = aged
	default:
		found.script, found.err = sieve.Compile(text, c.site)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.young == nil || c.bytes > generation {
		c.young, c.old, c.bytes = map[string]compiled{}, c.young, 0
	}
	const overhead = 256
	if c.young[text], c.bytes = found, c.bytes+overhead+len(text); found.script != nil {
		c.bytes += found.script.Memory()
	}
	return found
}
