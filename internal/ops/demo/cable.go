package demo

import (
	"context"
	"io"
	"net"
	"sync"
)

// cable is the network between a pair's sides, which the console can cut.
type cable struct {
	mu    sync.Mutex
	whole context.Context // ends at a cut
	cut   context.CancelFunc
}

// heal also lays the cable in the first place.
func (c *cable) heal(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.whole == nil || c.whole.Err() != nil {
		c.whole, c.cut = context.WithCancel(ctx)
	}
}

func (c *cable) state() (context.Context, context.CancelFunc) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.whole, c.cut
}

// plug returns an address that leads to target, until ctx ends.
func (c *cable) plug(ctx context.Context, target string) (string, error) {
	l, err := net.Listen("tcp", anyPort)
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { l.Close() })
	go func() {
		for {
			from, err := l.Accept()
			if err != nil {
				return
			}
			go c.carry(from, target)
		}
	}()
	return l.Addr().String(), nil
}

func (c *cable) carry(from net.Conn, target string) {
	defer from.Close()
	whole, _ := c.state()
	to, err := new(net.Dialer).DialContext(whole, "tcp", target)
	if err != nil {
		return
	}
	defer to.Close()
	open, end := context.WithCancel(whole)
	defer end()
	for _, way := range [][2]net.Conn{{from, to}, {to, from}} {
		go func() {
			io.Copy(way[0], way[1])
			end()
		}()
	}
	<-open.Done()
}
