package wire

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"
)

// maxUnderWay bounds the parcels of one direction of one connection.
const maxUnderWay = 512

// A parcel is some bytes that are serving their delay.
type parcel struct {
	data []byte
	due  time.Time
}

// A pump moves one direction of one connection.
type pump struct {
	wire     *Wire
	flow     *flow
	src, dst *net.TCPConn
	parcels  chan parcel
	underWay atomic.Int32 // while there are parcels, nothing may overtake them
	// refused is called when dst takes no more. It ends the connection.
	refused func()
}

// pump forwards what the sender writes to src, and then how it ended. abort
// resets both ends.
func (w *Wire) pump(ctx context.Context, abort func(), sender Side, src, dst *net.TCPConn) {
	p := &pump{wire: w, flow: &w.flows[sender], src: src, dst: dst, parcels: make(chan parcel, maxUnderWay)}
	p.refused = func() {
		w.flows[sender.Other()].await(ctx, time.Now().Add(w.oneWay()))
		abort()
	}
	delivered := make(chan struct{})
	go func() {
		defer close(delivered)
		p.deliver(ctx)
	}()
	err := p.collect(ctx)
	due := time.Now().Add(w.oneWay())
	close(p.parcels)
	<-delivered
	if p.flow.await(ctx, due) == nil && err == io.EOF {
		dst.CloseWrite()
	} else {
		abort()
	}
}

// collect reads src to its end. Bytes stay in the kernel unless they have to be delayed.
func (p *pump) collect(ctx context.Context) error {
	pipe, err := newPipe()
	if err != nil {
		return err
	}
	defer pipe.close()
	for {
		left, err := pipe.fill(p.src)
		if err != nil {
			return err
		}
		for left > 0 {
			n, turn := p.flow.book(left, p.wire.rate.Load())
			if err := p.flow.await(ctx, turn); err != nil {
				return err
			}
			p.flow.spend(n)
			if err := p.forward(pipe, n); err != nil {
				return err
			}
			left -= n
		}
	}
}

func (p *pump) forward(pipe *pipe, n int) error {
	if delay := p.wire.oneWay(); delay > 0 || p.underWay.Load() > 0 {
		data, err := pipe.read(n)
		if err == nil {
			p.underWay.Add(1)
			p.parcels <- parcel{data, time.Now().Add(delay)}
		}
		return err
	}
	p.flow.bytes.Add(int64(n)) // first, so that whoever has the bytes finds them counted
	err := pipe.drain(p.dst, n)
	if err != nil {
		p.refused()
	}
	return err
}

func (p *pump) deliver(ctx context.Context) {
	for parcel := range p.parcels {
		if p.flow.await(ctx, parcel.due) == nil {
			p.flow.bytes.Add(int64(len(parcel.data)))
			if _, err := p.dst.Write(parcel.data); err != nil {
				p.refused()
			}
		}
		p.underWay.Add(-1)
	}
}
