package peer

import (
	"cmp"
	"context"
	"time"
)

// toSeed is the knock of a new machine that only copies files. It is no member of the pair, and the link never hears of it.
const toSeed knock = 'S'

// seedPatience is how long one of its connections may stand still. A checkpoint of a large store takes a while.
const seedPatience = 5 * time.Minute

// A Pipe is a visit that carries plain bytes, in bulk. Those who hold one have proved that they have the other side's key.
type Pipe struct{ visit *Visit }

func newPipe(v *Visit) *Pipe {
	v.socket.buffer()
	return &Pipe{v}
}

// DialSeed connects to the other side as a Caller. The pipe ends with ctx at the latest.
func DialSeed(ctx context.Context, opts Options) (*Pipe, error) {
	v, err := Caller(opts).visit(ctx, toSeed)
	if err != nil {
		return nil, err
	}
	return newPipe(v), nil
}

// OnSeed says who serves the other end of DialSeed. It may be called for several at once, and Close waits for it.
func (c *Connector) OnSeed(serve func(context.Context, *Pipe)) {
	c.seeder.Store(new(func(v *Visit) { serve(c.ctx, newPipe(v)) }))
}

func (p *Pipe) Read(into []byte) (int, error) {
	p.visit.socket.SetReadDeadline(time.Now().Add(seedPatience))
	return p.visit.in.Read(into)
}

// Write returns once the network has all of the bytes.
func (p *Pipe) Write(data []byte) (int, error) {
	p.visit.socket.SetWriteDeadline(time.Now().Add(seedPatience))
	n, err := p.visit.tls.Write(data)
	return n, cmp.Or(err, p.visit.socket.flush())
}

// Close ends it.
func (p *Pipe) Close() { p.visit.Close() }
