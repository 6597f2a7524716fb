package sites

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A Line is what lies between the sites. It is carried by this process, as many kernels lack netem.
type Line struct {
	RoundTrip time.Duration `default:"20ms" help:"Between the sides."`
	Mbit      float64       `default:"200" help:"The line's width, each way."`
	Queue     time.Duration `default:"50ms" help:"How long packets may queue before the line drops them."`
}

// openTunnel makes a TUN device in the calling thread's namespace.
func openTunnel(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

// carry is one direction, until from is closed.
func (l Line) carry(from, to *os.File) {
	const mtu = 1500
	type packet struct {
		bytes []byte
		due   time.Time
	}
	crossing := make(chan packet, 1<<16)
	defer close(crossing)
	go func() {
		for p := range crossing {
			time.Sleep(time.Until(p.due))
			to.Write(p.bytes)
		}
	}()
	for free := time.Now(); ; {
		bytes := make([]byte, mtu)
		n, err := from.Read(bytes)
		if errors.Is(err, os.ErrClosed) {
			return
		}
		queue := max(0, time.Until(free))
		if err == nil && queue <= l.Queue {
			free = time.Now().Add(queue + time.Duration(float64(n)*8e3/l.Mbit))
			crossing <- packet{bytes[:n], free.Add(l.RoundTrip / 2)}
		}
	}
}
