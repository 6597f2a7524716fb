package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/lab/front"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// An entrance is a load machine's router, and its Postfix and nginx. It is safe for concurrent use.
type entrance struct {
	record  *record
	router  *front.Router
	postfix *front.Postfix // nil, like nginx, unless a share is proxied
	nginx   *front.Nginx
	percent float64
	servers map[string]imapServer // by IP address and port, as the router names them

	submitted, sessions atomic.Int64
}

type imapServer struct {
	address string // as the directory has it
	side    wire.Side
}

// twinbox returns a command that knows the directory. For a running fleet, the environment says where that is.
func (t *trial) twinbox(ctx context.Context, args ...string) *exec.Cmd {
	if t.local != nil {
		return t.local.Command(ctx, args...)
	}
	return exec.CommandContext(ctx, t.opts.Server, args...)
}

// openEntrance returns what it has opened, even after an error.
func (t *trial) openEntrance(ctx context.Context) (e *entrance, err error) {
	e = &entrance{record: t.record, percent: t.Proxied, servers: map[string]imapServer{}}
	for _, m := range t.members {
		for side, s := range m.sides {
			host, port, _ := net.SplitHostPort(s.IMAP) // the directory has checked it
			ips, err := net.DefaultResolver.LookupHost(ctx, host)
			if err != nil {
				return e, err
			}
			for _, ip := range ips {
				e.servers[net.JoinHostPort(ip, port)] = imapServer{s.IMAP, wire.Side(side)}
			}
		}
	}
	route := t.twinbox(ctx, "route")
	if t.RouteCache != "" {
		route.Args = append(route.Args, "--cache", t.RouteCache)
	}
	if e.router, err = front.StartRouter(ctx, route); err != nil {
		return e, err
	}
	fmt.Fprintf(t.progress, "the router was ready after %v\n", e.router.Loading.Round(time.Millisecond))
	if t.Proxied == 0 {
		return e, nil
	}
	shipped := func(name string) string {
		text, unread := os.ReadFile(filepath.Join("deploy", name))
		err = errors.Join(err, unread)
		return string(text)
	}
	first := t.members[0].sides
	mainCF := strings.NewReplacer("mail-a.example.org:24", first[0].LMTP, "mail-b.example.org:24", first[1].LMTP,
		"127.0.0.1:7090", e.router.Socketmap).Replace(shipped("postfix-main.cf") + shipped("postfix-fleet.cf"))
	// The servers would want a PROXY header from all of this machine's clients.
	nginxConf := strings.ReplaceAll(shipped("nginx-fleet.conf"), "proxy_protocol on", "proxy_protocol off")
	if err == nil {
		e.postfix, err = front.StartPostfix(ctx, mainCF)
	}
	if err == nil {
		e.nginx, err = front.StartNginx(ctx, t.opts.Dir, nginxConf, e.router)
	}
	return e, err
}

func (e *entrance) close() {
	if e.nginx != nil {
		e.nginx.Close()
	}
	if e.postfix != nil {
		e.postfix.Close()
	}
	if e.router != nil {
		e.router.Close()
	}
}

// proxies decides for one delivery or session.
func (e *entrance) proxies() bool { return 100*rand.Float64() < e.percent }

// proxy returns nginx's address, for one session.
func (e *entrance) proxy() string {
	e.sessions.Add(1)
	return e.nginx.Addresses["993"]
}

func (e *entrance) lmtp(user string) ([2]string, error) {
	began := time.Now()
	servers, err := e.router.LMTP(user)
	e.record.routed(user, began, err)
	return servers, err
}

func (e *entrance) imap(user string) (string, wire.Side, error) {
	began := time.Now()
	named, err := e.router.IMAP(user)
	server, ours := e.servers[named]
	if err == nil && !ours {
		err = fmt.Errorf("%w: the router sends %s to %s", errWrong, user, named)
	}
	e.record.routed(user, began, err)
	return server.address, server.side, err
}

func (e *entrance) submit(user string, message []byte) error {
	e.submitted.Add(1)
	if err := e.postfix.Submit(user, message); err != nil {
		return fmt.Errorf("giving Postfix mail for %s: %w", user, err)
	}
	return nil
}

// proxied is what went through Postfix and nginx.
type proxied struct{ Messages, Deferrals, Sessions int64 }

var bounce = regexp.MustCompile(`.*status=(bounced|expired).*`)

// drain waits until Postfix has delivered everything.
func (e *entrance) drain(ctx context.Context) (proxied, error) {
	for {
		log := e.postfix.Log()
		p := proxied{int64(strings.Count(log, "status=sent")), int64(strings.Count(log, "status=deferred")), e.sessions.Load()}
		switch {
		case bounce.MatchString(log):
			return p, fmt.Errorf("%w: %s", errWrong, bounce.FindString(log))
		case p.Messages >= e.submitted.Load():
			return p, nil
		case load.Sleep(ctx, watchEvery) != nil:
			return p, fmt.Errorf("only %d of %d messages have left Postfix; its log ends:\n%s", p.Messages, e.submitted.Load(), log[max(0, len(log)-2000):])
		}
	}
}

// A routerCost is one router's loading, and its cost at rest.
type routerCost struct {
	LoadSeconds float64
	usage
}

// meter returns a function that says what the router, if there is one, has cost since.
func (e *entrance) meter() func() []routerCost {
	if e == nil {
		return func() []routerCost { return nil }
	}
	began := time.Now()
	before, unknown := e.router.Usage()
	return func() []routerCost {
		now, err := e.router.Usage()
		if cmp.Or(unknown, err) != nil {
			return nil
		}
		return []routerCost{{e.router.Loading.Seconds(), usageOf((now.CPU - before.CPU).Seconds(), float64(now.RSS), began)}}
	}
}

// moveAccounts moves Zipf recipients, so busy ones first, each at most once. A move that meets a fault waits for its end.
func (t *trial) moveAccounts(ctx context.Context, until time.Time) error {
	if t.Moves > 0 && len(t.members) < 2 {
		return errors.New("--moves needs two pairs for each machine")
	}
	stop, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	ctx, cancel = context.WithDeadline(ctx, until.Add(t.opts.Patience))
	defer cancel()
	return load.Pace(stop, t.Moves, func(due time.Time) error {
		order := rand.Perm(len(t.members))
		from, to := t.members[order[0]], t.members[order[1]]
		account := from.rig.roll(from.recipients.Pick)
		if !from.leave(account, to) {
			return nil
		}
		user := from.rig.user(account)
		out, err := t.twinbox(ctx, "account", "move", user, to.story.Name).CombinedOutput()
		t.record.moved(move{since(due), user, from.story.Name, to.story.Name})
		if err != nil {
			return fmt.Errorf("moving %s from %s to %s: %w\n%s", user, from.story.Name, to.story.Name, err, out)
		}
		return nil
	})
}

// leave notes where an account is going, unless it has gone already.
func (m *member) leave(account int, to *member) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.moved[account] != nil {
		return false
	}
	m.moved[account] = to
	return true
}
