package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// Some logins are an account's first, for which a server can have no short cut.
const firstLoginEvery, newcomers = 10, 1000

func newcomer(i int) string { return fmt.Sprintf("new%d@example.test", i) }

// others is the ordinary load that an attack must not disturb. It comes from the attacker's own address.
type others struct {
	rig  *rig
	rate float64
	mail *live
	// Each bystander has a session open, on the side where its mail arrives.
	sessions [bystanders]struct {
		sync.Mutex
		*client.IMAP
	}
	imap, login, ready load.Latencies

	refused atomic.Int64
	example atomic.Pointer[error]
}

type timings struct {
	name string
	*load.Latencies
}

func (o *others) kinds() []timings {
	return []timings{{"imap", &o.imap}, {"login", &o.login}, {"delivery", &o.mail.ack}, {"readyz", &o.ready}}
}

func newOthers(r *rig, rate float64) *others {
	return &others{rig: r, rate: rate, mail: newLive(r, bystanders)}
}

func (o *others) open(ctx context.Context) error {
	return o.rig.each(ctx, "opening sessions", bystanders, func(_ context.Context, account int) (err error) {
		s := &o.sessions[account]
		if s.IMAP, err = o.rig.login(usualSide(account), account); err == nil {
			_, err = s.Do("SELECT INBOX")
		}
		return err
	})
}

func (o *others) close() {
	for i := range o.sessions {
		if c := o.sessions[i].IMAP; c != nil {
			c.Close()
		}
	}
}

func (o *others) run(ctx, stop context.Context) error {
	var all errgroup.Group
	all.Go(func() error { return o.mail.send(ctx, stop, o.rate) })
	timed := func(took *load.Latencies, rate float64, act func(n int) error) {
		var turn atomic.Int64
		all.Go(func() error {
			return load.Pace(stop, rate, func(due time.Time) error {
				if err := act(int(turn.Add(1))); err != nil {
					o.refused.Add(1)
					o.example.CompareAndSwap(nil, &err)
				}
				took.Add(due, time.Since(due))
				return nil
			})
		})
	}
	timed(&o.imap, o.rate/3, o.command)
	timed(&o.login, o.rate/15, func(n int) error {
		c, err := client.DialIMAP(o.rig.imap[wire.A], o.rig.Patience)
		if err != nil {
			return err
		}
		defer c.Close()
		if n%firstLoginEvery == 0 {
			return c.Login(newcomer(n/firstLoginEvery%newcomers), pair.Password)
		}
		return c.Login(o.rig.user(n%bystanders), pair.Password)
	})
	timed(&o.ready, o.rate/15, func(int) error {
		_, err := o.get("/readyz")
		return err
	})
	return all.Wait()
}

// command sends the nth. None changes what the tally knows of.
func (o *others) command(n int) error {
	commands := []string{"NOOP", "UID FETCH * (FLAGS BODY.PEEK[])", "UNSUBSCRIBE Junk", `LIST "" *`, "UID SEARCH UNSEEN", "SUBSCRIBE Junk", "FETCH 1:5 ENVELOPE"}
	s := &o.sessions[n%bystanders]
	s.Lock()
	defer s.Unlock()
	result, err := s.Do("%s", commands[n%len(commands)])
	if slices.ContainsFunc(result.Untagged, func(r client.Response) bool { return r.Kind == "EXPUNGE" }) {
		return fmt.Errorf("%s had mail renumbered", o.rig.user(n%bystanders))
	}
	return err
}

func (o *others) refusals() (n int64, example error) {
	return o.refused.Load() + o.rig.sender.Retries.Load(), *cmp.Or(o.example.Load(), new(fmt.Errorf("by LMTP")))
}

func (o *others) get(path string) ([]byte, error) {
	web := http.Client{Timeout: o.rig.Patience}
	response, err := web.Get("http://" + o.rig.pair.A.Admin + path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", path, response.Status)
	}
	return io.ReadAll(response.Body)
}

var linksMetric = regexp.MustCompile(`(?m)^twinbox_links_total\S* (\d+)$`)

// links returns how often the sides have linked.
func (o *others) links() (int, error) {
	metrics, err := o.get("/metrics")
	found := linksMetric.FindSubmatch(metrics)
	if found == nil {
		return 0, cmp.Or(err, fmt.Errorf("/metrics doesn't count links"))
	}
	return strconv.Atoi(string(found[1]))
}
