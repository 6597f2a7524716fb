package router_test

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/front"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/postfixtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// measure is off because it takes minutes, and only prints figures. Use it after a change to the proxy. See journal/the-front-door.md.
var measure = flag.String("measure", "", "time the router beside nginx: logins, and any of bytes, idle, readers (all idlers have read mail, not a quarter) and rsa, with commas between")

type measured interface {
	Usage() (pair.Usage, error)
	PID() int
}

// TestMeasureBesideNginx gives each proxy the same one core, and the servers and clients the others. nginx's figures include the router that it asks.
func TestMeasureBesideNginx(t *testing.T) {
	if *measure == "" {
		t.Skip("needs -measure")
	}
	const users, size, idlers = 200, 4 << 20, 2000
	cores := pair.Cores()
	must.Succeed(t, pair.Confine(cores[1:]))
	s := newSite(t, 1, pair.Options{Users: users, Config: behind + "imap.plain_from = ['127.0.0.1']"})
	for u := range 8 {
		s.deliver(u, mailOf(size))
	}
	for u := range 8 {
		s.deliver(8+u, mailOf(200<<10))
	}
	for _, algorithm := range [][]string{{"ec", "-pkeyopt", "ec_paramgen_curve:P-256"}, {"rsa:2048"}} {
		wanted := func(what string) bool { return strings.Contains(*measure, what) && algorithm[0] == "ec" }
		if algorithm[0] != "ec" && !strings.Contains(*measure, "rsa") {
			break
		}
		must.Succeed(t, exec.Command("openssl", append([]string{"req", "-x509", "-nodes", "-subj", "/CN=localhost", "-out", s.cert, "-keyout", s.key, "-newkey"}, algorithm...)...).Run())
		t.Setenv("GOMAXPROCS", "1")
		s.route()
		conf := strings.NewReplacer("/etc/twinbox/fullchain.pem", s.cert, "/etc/twinbox/privkey.pem", s.key, "mail {", "mail { ssl_protocols TLSv1.3;").Replace(postfixtest.Shipped(t, "nginx-fleet.conf"))
		nginx := must.Get(front.StartNginx(t.Context(), t.TempDir(), conf, s.router))(t)
		used := func() (all pair.Usage) {
			for _, p := range []measured{s.router, nginx} {
				u := must.Get(p.Usage())(t)
				all.CPU, all.RSS = all.CPU+u.CPU, all.RSS+u.RSS
			}
			return all
		}
		for _, p := range []measured{s.router, nginx} {
			must.Succeed(t, exec.Command("taskset", "-apc", strconv.Itoa(cores[0]), strconv.Itoa(p.PID())).Run())
		}
		fmt.Println("the router is process", s.router.PID())
		proxies := [][2]string{{"router", s.at["imaps"]}, {"nginx", nginx.Addresses["993"]}}
		secure := &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}} // what both have
		open := func(address string, u int) (*client.IMAP, error) {
			c, err := client.DialIMAPS(address, patience, secure)
			if err == nil {
				err = c.Login(pair.User(u), pair.Password)
			}
			return c, err
		}
		fetch := func(c *client.IMAP, least int) error {
			r, err := c.Do("FETCH 1 BODY.PEEK[]")
			if err == nil && len(r.Untagged[0].Message().Body) < least {
				err = io.ErrUnexpectedEOF
			}
			return err
		}
		rate := func(what, name string, clients int, work func(ctx context.Context, i int, done *atomic.Int64) error) {
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			var done atomic.Int64
			var all errgroup.Group
			before, began := used(), time.Now()
			for i := range clients {
				all.Go(func() error { return work(ctx, i, &done) })
			}
			must.Succeed(t, all.Wait())
			n := float64(done.Load())
			fmt.Printf("%s %-6s %-6s %6.0f a second, %6.0f a second of its CPU\n", algorithm[0], what, name, n/time.Since(began).Seconds(), n/(used().CPU-before.CPU).Seconds())
		}
		for _, p := range proxies {
			if !wanted("idle") {
				break
			}
			before := used()
			held := make([]*client.IMAP, idlers)
			var opening errgroup.Group
			opening.SetLimit(16)
			for i := range held {
				opening.Go(func() (err error) {
					if held[i], err = open(p[1], 8+i%8); err == nil {
						_, err = held[i].Do("EXAMINE INBOX")
					}
					if err == nil && (i%4 == 0 || wanted("readers")) {
						err = fetch(held[i], 200<<10)
					}
					if err == nil {
						_, err = held[i].Idle()
					}
					return err
				})
			}
			must.Succeed(t, opening.Wait())
			fmt.Printf("idle %s: %d KB each\n", p[0], (used().RSS-before.RSS)/idlers/1000)
			for _, c := range held {
				c.Close()
			}
		}
		for range 3 {
			for _, p := range proxies {
				rate("logins", p[0], 32, func(ctx context.Context, i int, done *atomic.Int64) error {
					for ctx.Err() == nil {
						n := int(done.Add(1))
						c, err := open(p[1], n%users*(i+1)/32) // the first users are the busiest
						if err != nil {
							return err
						}
						_, err = c.Do("LOGOUT")
						if c.Close(); err != nil {
							return err
						}
					}
					return nil
				})
				if !wanted("bytes") {
					continue
				}
				rate("MiB", p[0], 8, func(ctx context.Context, i int, done *atomic.Int64) error {
					c, err := open(p[1], i)
					if err != nil {
						return err
					}
					defer c.Close()
					for _, err = c.Do("EXAMINE INBOX"); err == nil && ctx.Err() == nil; done.Add(size >> 20) {
						err = fetch(c, size)
					}
					return err
				})
			}
		}
		nginx.Close()
		s.router.Close()
	}
}
