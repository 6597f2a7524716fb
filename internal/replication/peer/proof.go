package peer

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"
)

// A path may carry handshakes and heartbeats, and drop every full packet. So after a link that the network has failed, each
// connection of the next must carry one both ways. Other links are spared that, which on a narrow path doubles the time to make one.

const (
	// anyStream labels a candidate that has yet to.
	anyStream = 0xff
	// A proof fills a packet. Segments beyond jumboFrame are loopback's, and say nothing of the path behind a forwarder.
	ethernetFrame, jumboFrame = 1500, 9216
)

// ErrNoData is why a link doesn't form on a path that drops large packets.
var ErrNoData = errors.New("small packets cross, but full-size ones don't: check the MTU of the path between the sides")

// Either end can ask for proof, by ALPN (RFC 7301), which costs no round trip. The listener picks the first of its names that the dialler has too.
const diallerDoubts, listenerDoubts, nobodyDoubts = "d", "l", "n"

func (s *search) client(raw net.Conn, config *tls.Config) *tls.Conn {
	config = config.Clone()
	config.NextProtos = []string{listenerDoubts, nobodyDoubts}
	if s.doubts {
		config.NextProtos = []string{diallerDoubts}
	}
	return tls.Client(raw, config)
}

func (s *search) server(raw net.Conn, config *tls.Config) *tls.Conn {
	config = config.Clone()
	config.NextProtos = []string{diallerDoubts, nobodyDoubts}
	if s.doubts {
		config.NextProtos = []string{diallerDoubts, listenerDoubts}
	}
	return tls.Server(raw, config)
}

func (s *search) proves(c conn) bool {
	who := c.tls.ConnectionState().NegotiatedProtocol
	return who == diallerDoubts || who == listenerDoubts
}

// failedByNetwork reports, of a link that has ended, whether some of its data got nowhere.
func (l *Link) failedByNetwork() bool {
	return l.givenUp.Load() || l.stalled.Load() || errors.Is(l.Err(), ErrSilent)
}

// prove sends a full packet, which the peer answers with one of its own, and then says which stream the connection is.
func (s *search) prove(c conn) (label, error) {
	err := sendProof(c)
	if err == nil {
		err = s.awaitProof(func() error { return readProof(c) })
	}
	if err != nil {
		if hungUp(err) { // the peer has given up this search
			s.cancel()
		}
		return label{}, err
	}
	return s.assign(func(l label) error {
		_, err := c.tls.Write([]byte{l.stream})
		return err
	})
}

// answerProof is the listening end of prove.
func (s *search) answerProof(c conn) (label, error) {
	l := label{link: s.link}
	err := s.awaitProof(func() (err error) {
		if err := readProof(c); err != nil {
			return err
		}
		if err := sendProof(c); err != nil {
			return err
		}
		l.stream, err = c.in.ReadByte()
		return err
	})
	return l, err
}

// awaitProof tells the operator why, if a connection whose handshake has passed gets no further, and nor does any other.
func (s *search) awaitProof(wait func() error) error {
	overdue := time.AfterFunc(max(mostRedialPause, 4*s.took), func() {
		if s.gathered() == 0 {
			s.trouble.diagnosed(s.opts.address(), ErrNoData)
		}
	})
	defer overdue.Stop()
	return wait()
}

func sendProof(c conn) error {
	size := ethernetFrame
	if segment := c.socket.kernel().segment; size < segment && segment <= jumboFrame {
		size = segment
	}
	_, err := c.tls.Write(appendFrame(nil, make([]byte, size)))
	return err
}

func readProof(c conn) error {
	_, err := readFrame(c.in, jumboFrame)
	return err
}

// hungUp reports whether an error is the peer's doing, and not that of our own closing.
func hungUp(err error) bool {
	return !errors.Is(err, net.ErrClosed) && !errors.Is(err, io.ErrClosedPipe)
}
