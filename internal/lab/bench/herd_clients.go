package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// A client that has lost its server connects within noticeWithin. After a failure it waits from half to one and a half times retryAfter.
const noticeWithin, retryAfter = time.Second, 5 * time.Second

// A flock is the mail clients of a herd.
type flock struct {
	rig       *rig
	imaps     [2]string
	size      int
	noTickets bool

	mayMove chan struct{}
	end     context.CancelFunc
	running errgroup.Group

	loggedIn, back load.Latencies // at side b, by when
	retries        atomic.Int64
}

// gather returns once so many clients are in IDLE on side a.
func (f *flock) gather(ctx context.Context, size int) error {
	f.size, f.mayMove = size, make(chan struct{})
	ctx, f.end = context.WithCancel(ctx)
	return f.rig.each(ctx, "opening sessions", size, func(_ context.Context, account int) error {
		c := &mailClient{flock: f, account: account, secure: &tls.Config{
			ServerName: "twinbox.test", InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1), SessionTicketsDisabled: f.noTickets,
		}}
		opened := make(chan error, 2)
		f.running.Go(func() error {
			err := c.visit(ctx, wire.A, func() { opened <- nil })
			opened <- fmt.Errorf("side a dropped %s: %w", f.rig.user(account), err)
			return c.comeBack(ctx)
		})
		return <-opened
	})
}

// move lets the clients go to side b as they lose side a, and waits for them.
func (f *flock) move(ctx context.Context, deadline time.Time) {
	close(f.mayMove)
	defer f.rig.report(func() string {
		return fmt.Sprintf("%d are back, after %d retries", f.back.Len(), f.retries.Load())
	})()
	for f.back.Len() < f.size && time.Now().Before(deadline) && load.Sleep(ctx, 10*time.Millisecond) == nil {
	}
}

// disperse ends the clients, and returns the first wrong answer that one had.
func (f *flock) disperse() error {
	f.end()
	return f.running.Wait()
}

func (f *flock) addFigures(began, ended time.Time, hashRate float64) {
	var away load.Latencies
	for at := range f.back.Between(began, ended).All() {
		away.Add(began, at.Sub(began))
	}
	figures := &f.rig.figures
	figures.add("sessions", f.size)
	figures.add("back", away.Len())
	for _, percent := range []int{50, 99} {
		if 100*away.Len() >= percent*f.size {
			figures.add(fmt.Sprintf("back_%d_s", percent), away.Quantile(float64(percent*f.size)/float64(100*away.Len())).Seconds())
		}
	}
	rate := float64(f.loggedIn.Between(began, ended).Len()) / ended.Sub(began).Seconds()
	figures.add("retries", f.retries.Load())
	figures.add("logins_per_s", rate)
	figures.add("hashes_per_s", hashRate)
	figures.add("of_hash_rate_percent", 100*rate/hashRate)
}

// A mailClient keeps one account's inbox open, and knows its UIDs.
type mailClient struct {
	flock       *flock
	account     int
	secure      *tls.Config
	uidValidity uint32
}

// comeBack tries side b until it is in IDLE there, and stays until ctx ends.
func (c *mailClient) comeBack(ctx context.Context) error {
	f := c.flock
	select {
	case <-f.mayMove:
	case <-ctx.Done():
	}
	pause := time.Duration(f.rig.intN(int(noticeWithin)))
	for load.Sleep(ctx, pause) == nil {
		wasBack := false
		err := c.visit(ctx, wire.B, func() {
			wasBack = true
			f.back.Add(time.Now(), 0)
		})
		switch {
		case errors.Is(err, errWrong):
			return fmt.Errorf("%s: %w", f.rig.user(c.account), err)
		case ctx.Err() != nil:
			return nil
		case wasBack:
			return fmt.Errorf("%w: side b dropped %s from IDLE: %w", errWrong, f.rig.user(c.account), err)
		}
		f.retries.Add(1)
		pause = retryAfter/2 + time.Duration(f.rig.intN(int(retryAfter)))
	}
	return nil
}

// visit is one connection, and returns why that ended. It calls idling once it is in IDLE.
func (c *mailClient) visit(ctx context.Context, side wire.Side, idling func()) error {
	r := c.flock.rig
	from := net.IPv4(127, byte(1+c.account>>16), byte(c.account>>8), byte(c.account))
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}, Timeout: r.Patience, Control: bindAddressOnly}
	conn, err := dialer.DialContext(ctx, "tcp", c.flock.imaps[side])
	if err != nil {
		return err
	}
	session := client.LenientIMAP(conn.(*net.TCPConn), r.Patience)
	defer session.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := session.Secure(c.secure); err != nil {
		return err
	}
	if err := session.Greeting(); err != nil {
		return err
	}
	switch err := session.Login(r.user(c.account), pair.Password); {
	case err != nil && strings.Contains(err.Error(), "AUTHENTICATIONFAILED"):
		return fmt.Errorf("%w: %w", errWrong, err)
	case err != nil:
		return err
	case side == wire.B:
		c.flock.loggedIn.Add(time.Now(), 0)
	}
	if err := c.checkCache(session); err != nil {
		return err
	}
	if _, err := session.Idle(); err != nil {
		return err
	}
	idling()
	for err == nil {
		_, _, err = session.Next(time.Hour)
	}
	return err
}

// bindAddressOnly leaves the port to connect, which may give one to many addresses. Bind would use up the machine's.
func bindAddressOnly(_, _ string, raw syscall.RawConn) (err error) {
	controlErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
	return errors.Join(controlErr, err)
}

// checkCache opens the inbox, and wants the old mail under its old UIDs.
func (c *mailClient) checkCache(session *client.IMAP) error {
	opened, err := session.Do("SELECT INBOX")
	if err != nil {
		return err
	}
	validity := opened.Folder().UIDValidity
	if c.uidValidity != 0 && validity != c.uidValidity {
		return fmt.Errorf("%w: UIDVALIDITY was %d, and is %d", errWrong, c.uidValidity, validity)
	}
	c.uidValidity = validity
	fetched, err := session.Do("UID FETCH 1:* %s", tokenItem)
	if err != nil {
		return err
	}
	uids := uidsOf(fetched)
	for _, e := range c.flock.rig.tally.Entries(c.account) {
		if e.UID != 0 && uids[e.Token] != e.UID {
			return fmt.Errorf("%w: message %d had UID %d, and has %d", errWrong, e.Token, e.UID, uids[e.Token])
		}
	}
	return nil
}
