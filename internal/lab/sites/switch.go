package sites

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// jumbo is a Switch's largest packet. This process carries each one, at much the same cost whatever its size.
	jumbo = 9000
	// Of each Switch's addresses, the first two are the caller's and the rest are for hosts.
	firstHost = 10
	enclosed  = "TWINLAB_OWN_NETWORK"
)

// switches numbers them, so that several can be in one process.
var switches atomic.Uint32

// Enclose runs this program again in an empty network namespace, and exits as that does. There it returns nil.
// A Switch needs that, as it gives the caller addresses and a route.
func Enclose() error {
	if isEnclosed() {
		return shell("ip link set lo up")
	}
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Args[0], cmd.Env = os.Args[0], append(os.Environ(), fmt.Sprint(enclosed, "=", os.Getpid()))
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGTERM}
	runtime.LockOSThread() // Pdeathsig fires when the thread that forked ends
	defer runtime.UnlockOSThread()
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("making a network namespace, which takes root: %w", err)
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() { _ = cmd.Process.Signal(<-signals) }() // it may have ended
	_ = cmd.Wait()                                    // it has said why
	os.Exit(cmd.ProcessState.ExitCode())
	return nil
}

// isEnclosed is false in that program's own children, whose switches would get the same addresses.
func isEnclosed() bool { return os.Getenv(enclosed) == fmt.Sprint(os.Getppid()) }

func shell(script string) error {
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, out)
	}
	return nil
}

// A Switch joins hosts, each in a namespace of its own, to each other and to the caller. It is safe for concurrent use.
type Switch struct {
	// Clients and Services are the caller's addresses. It dials from the first. Neither is far from any host, or has a cap.
	Clients, Services string
	// Network has all the addresses.
	Network string

	prefix  string
	own     *os.File
	outside Site // only a thread

	mu    sync.Mutex
	line  Line
	hosts []*Host
	cut   map[[2]byte]bool // by the last bytes of two addresses
	ways  map[way]chan packet
}

// A way is the packets from one port to another. They arrive in order.
type way struct{ from, to *Host }

type packet struct {
	bytes *[jumbo]byte
	size  int
	due   time.Time
}

var buffers = sync.Pool{New: func() any { return new([jumbo]byte) }}

// NewSwitch returns one with no hosts, no delay and no cap.
func NewSwitch() (_ *Switch, err error) {
	if !isEnclosed() {
		return nil, errors.New("a switch needs sites.Enclose first")
	}
	n := switches.Add(1)
	prefix := fmt.Sprintf("198.%d.%d.", 18+n>>8&1, n&255) // RFC 2544 keeps these for benchmarks
	s := &Switch{Clients: prefix + "1", Services: prefix + "2", Network: prefix + "0/24", prefix: prefix, cut: map[[2]byte]bool{}, ways: map[way]chan packet{}}
	name := fmt.Sprint("switch", n)
	if s.own, err = openTunnel(name); err != nil {
		return nil, err
	}
	err = shell(fmt.Sprintf("ip address add %[2]s/24 dev %[1]s; ip address add %[3]s/24 dev %[1]s; ip link set %[1]s mtu %[4]d txqueuelen 5000 up",
		name, s.Clients, s.Services, jumbo))
	if err != nil {
		s.own.Close()
		return nil, err
	}
	s.outside.work()
	go s.carry(s.own, nil)
	return s, nil
}

// Set gives the round trip between hosts of different sites, and the width and queue of each host's own link. A width of 0 is no cap.
func (s *Switch) Set(line Line) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.line = line
}

// Add plugs in a new host.
func (s *Switch) Add(site string) (*Host, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := &Host{Site: &Site{Address: fmt.Sprint(s.prefix, firstHost+len(s.hosts))}, site: site}
	const setUp = "ip link set lo up; ip address add %s/24 dev wan; ip link set wan mtu %d txqueuelen 5000 up"
	if err := h.open(fmt.Sprintf(setUp, h.Address, jumbo)); err != nil {
		h.close()
		return nil, err
	}
	s.hosts = append(s.hosts, h)
	go s.carry(h.line, h)
	return h, nil
}

// Start starts a command in the caller's namespace. It is killed if this process dies, or the switch is closed.
func (s *Switch) Start(cmd *exec.Cmd) error { return s.outside.start(cmd) }

// Cut loses every packet between one of these addresses and one of those.
func (s *Switch) Cut(these, those []string) { s.setCut(these, those, true) }

// Join undoes that.
func (s *Switch) Join(these, those []string) { s.setCut(these, those, false) }

func (s *Switch) setCut(these, those []string, cut bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, x := range these {
		for _, y := range those {
			x, y := netip.MustParseAddr(x).As4()[3], netip.MustParseAddr(y).As4()[3]
			s.cut[[2]byte{x, y}], s.cut[[2]byte{y, x}] = cut, cut
		}
	}
}

// Heal undoes every Cut.
func (s *Switch) Heal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.cut)
}

// Unplug makes a host silent, whatever is healed, or undoes that.
func (s *Switch) Unplug(h *Host, unplugged bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h.unplugged = unplugged
}

// Close kills all that runs on the hosts, and lets go of their namespaces.
func (s *Switch) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.hosts {
		h.Kill()
		h.close()
	}
	s.own.Close()
	s.outside.close()
	for _, packets := range s.ways {
		close(packets)
	}
	s.hosts, s.ways = nil, nil
}

// carry takes what one port sends, until that is closed. The caller's own has no host.
func (s *Switch) carry(port *os.File, from *Host) {
	const ipv4Header = 20
	for {
		p := packet{bytes: buffers.Get().(*[jumbo]byte)}
		var err error
		if p.size, err = port.Read(p.bytes[:]); errors.Is(err, os.ErrClosed) {
			return
		}
		if p.size < ipv4Header || p.bytes[0]>>4 != 4 || !s.pass(from, p) {
			buffers.Put(p.bytes)
		}
	}
}

// pass says when a packet is to arrive, and reports false if it is lost.
func (s *Switch) pass(from *Host, p packet) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	source, destination := p.bytes[15], p.bytes[19]
	var to *Host
	port := s.own
	if i := int(destination) - firstHost; i >= len(s.hosts) || s.ways == nil || s.cut[[2]byte{source, destination}] {
		return false
	} else if i >= 0 {
		to, port = s.hosts[i], s.hosts[i].line
	}
	if from != nil && from.unplugged || to != nil && to.unplugged {
		return false
	}
	// Each link's queue is counted from now, and the packet waits for the longer. One after the other, a packet that is
	// held up at its source would keep its destination's link idle meanwhile.
	now := time.Now()
	out, in := now, now
	if from != nil {
		out = later(now, from.sentUntil)
	}
	if to != nil {
		in = later(now, to.receivedUntil)
	}
	if p.due = later(out, in); s.line.Mbit > 0 {
		if p.due.Sub(now) > s.line.Queue {
			return false
		}
		takes := time.Duration(float64(p.size) * 8e3 / s.line.Mbit)
		if from != nil {
			from.sentUntil = out.Add(takes)
		}
		if to != nil {
			to.receivedUntil = in.Add(takes)
		}
		p.due = p.due.Add(takes)
	}
	if from != nil && to != nil && from.site != to.site {
		p.due = p.due.Add(s.line.RoundTrip / 2)
	}
	next := way{from, to}
	if s.ways[next] == nil {
		s.ways[next] = make(chan packet, 1<<12)
		go deliver(s.ways[next], port)
	}
	select {
	case s.ways[next] <- p:
		return true
	default:
		return false
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func deliver(packets <-chan packet, to *os.File) {
	for p := range packets {
		time.Sleep(time.Until(p.due))
		to.Write(p.bytes[:p.size]) // a network may lose a packet
		buffers.Put(p.bytes)
	}
}
