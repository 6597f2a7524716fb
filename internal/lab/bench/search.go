package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

type search struct {
	Prose   string  `default:"/usr/share/games/fortunes" placeholder:"FOLDER" help:"Text or HTML in UTF-8, to cut the mail from. The default is filled by Debian's fortunes, fortunes-de, fortunes-ru, fortunes-zh and so on."`
	Mib     float64 `default:"2048" help:"The size of the account. All of it is text."`
	Queries int     `default:"3" help:"Searches of each kind. Each is repeated as a scan."`
}

// xapian turns on Debian's dovecot-fts-xapian, as its manual says to.
const xapian = `mail_plugins = $mail_plugins fts fts_xapian
plugin {
  fts = xapian
  fts_xapian = partial=3 full=20
  fts_enforced = yes
}
service indexer-worker {
  vsz_limit = 0
}`

func (*search) accounts() int { return 1 }

func (s *search) run(ctx context.Context, r *rig) error {
	if r.pair == nil || r.product() == cyrus {
		return errors.New("this needs a Twinbox or Dovecot pair that twinlab has started itself")
	}
	prose, err := mail.ReadProse(s.Prose)
	if err != nil {
		return fmt.Errorf("reading --prose: %w", err)
	}
	dice := rand.New(rand.NewPCG(r.Seed, 1))
	var excerpts []mail.Excerpt
	var size float64
	for size < s.Mib*mebibyte {
		e := prose.Excerpt(dice, r.Mean)
		size += float64(len(prose.Message(len(excerpts), e)))
		excerpts = append(excerpts, e)
	}
	kinds := pickQueries(dice, prose, excerpts, s.Queries)
	r.figures.add("messages", len(excerpts))
	r.figures.add("text_mib", size/mebibyte)
	if err := r.deliverProse(ctx, prose, excerpts); err != nil {
		return err
	}
	if err := r.timeIndexing(ctx, size); err != nil {
		return err
	}
	for _, k := range kinds {
		if err := r.note(k.timeIndexed(ctx, r)); err != nil {
			return err
		}
	}
	if r.RivalOnly {
		return nil
	}
	err = r.restartA(ctx, "search_index = false\n"+r.Config)
	for i := 0; i < len(kinds) && err == nil; i++ {
		err = r.note(kinds[i].timeScan(r))
	}
	return err
}

func (r *rig) deliverProse(ctx context.Context, prose mail.Prose, excerpts []mail.Excerpt) error {
	if err := r.start(ctx); err != nil {
		return err
	}
	began := r.mark()
	err := r.each(ctx, "delivering", len(excerpts), func(ctx context.Context, n int) error {
		_, err := r.sender.Deliver(ctx, wire.A, r.user(0), func() []byte { return prose.Message(n, excerpts[n]) })
		return err
	})
	r.sender.HangUp()
	if err != nil {
		return err
	}
	return r.awaitSafe(ctx, began)
}

// restartA leaves side a with nothing in memory, nor in the page cache.
func (r *rig) restartA(ctx context.Context, config string) error {
	a := r.pair.A
	if err := errors.Join(a.Stop(), a.Configure(config), dropCacheOf(a.Data), r.start(ctx)); err != nil || r.RivalOnly {
		return err
	}
	return r.awaitSafe(ctx, r.mark())
}

func (r *rig) restartIndexed(ctx context.Context) error {
	if r.RivalOnly {
		return r.restartA(ctx, xapian)
	}
	return r.restartA(ctx, r.Config)
}

// beginIndex searches an account. Dovecot answers once it has indexed it; Twinbox scans it, and indexes it meanwhile.
func (r *rig) beginIndex(side wire.Side, account int, key string) error {
	return r.session(side, account, func(c *client.IMAP) error {
		_, err := do(c, "EXAMINE INBOX", "SEARCH "+key+" xyzzyx")
		return err
	})
}

// indexAll gives every account an index, on both sides.
func (r *rig) indexAll(ctx context.Context) error {
	if r.pair == nil || r.RivalOnly {
		return errNotOurs
	}
	err := r.each(ctx, "searching", 2*r.tally.Accounts(), func(_ context.Context, i int) error { return r.beginIndex(wire.Side(i%2), i/2, "BODY") })
	return errors.Join(err, watch.AwaitIndexed(ctx, r.pair.A.Admin), watch.AwaitIndexed(ctx, r.pair.B.Admin))
}

func (r *rig) timeIndexing(ctx context.Context, text float64) error {
	if err := r.restartIndexed(ctx); err != nil {
		return err
	}
	r.say("indexing")
	a := r.pair.A
	key := "SUBJECT" // so that Twinbox's scan adds little
	if r.RivalOnly {
		key = "BODY"
	}
	began, before := time.Now(), a.Usage().CPU
	err := r.beginIndex(wire.A, 0, key)
	if err == nil && !r.RivalOnly {
		err = watch.AwaitIndexed(ctx, a.Admin)
	}
	if err != nil {
		return err
	}
	r.figures.add("index_s", time.Since(began).Seconds())
	r.figures.add("index_cpu_s", (a.Usage().CPU - before).Seconds())
	r.figures.add("index_peak_rss_mib", float64(a.LatestUsage().PeakRSS)/mebibyte)
	var size int64
	err = eachFile(a.Data, func(path string) error {
		info, err := os.Stat(path)
		within := strings.TrimPrefix(path, a.Data)
		if err == nil && (strings.HasPrefix(within, "/search/") || strings.Contains(within, "/xapian-indexes/")) {
			size += info.Size()
		}
		return err
	})
	r.figures.add("index_percent", 100*float64(size)/text)
	return err
}

// ask runs a search, and returns the UIDs that it found.
func (q *query) ask(c *client.IMAP, took *load.Latencies) (uids []string, _ error) {
	began := time.Now()
	result, err := c.Do("UID SEARCH CHARSET UTF-8 %s {%d+}\r\n%s", q.key, len(q.text), q.text)
	took.Add(began, time.Since(began))
	for _, response := range result.Untagged {
		if response.Kind == "SEARCH" {
			for _, uid := range response.Fields {
				uids = append(uids, fmt.Sprint(uid))
			}
		}
	}
	return uids, err
}

// timeIndexed runs each query once after a restart, and then for long enough to read the CPU's clock.
func (k *queryKind) timeIndexed(ctx context.Context, r *rig) (wrong error) {
	const warmFor = 500 * time.Millisecond
	var cold, warm load.Latencies
	var cpu time.Duration
	found := 0
	for _, q := range k.queries {
		if err := r.restartIndexed(ctx); err != nil {
			return err
		}
		err := r.session(wire.A, 0, func(c *client.IMAP) (err error) {
			if _, err := c.Do("EXAMINE INBOX"); err != nil {
				return err
			}
			q.answer, err = q.ask(c, &cold)
			var repeats load.Latencies
			before := r.pair.A.Usage().CPU
			for began := time.Now(); err == nil && time.Since(began) < warmFor; {
				var again []string
				again, err = q.ask(c, &repeats)
				if err == nil && !slices.Equal(again, q.answer) {
					wrong = fmt.Errorf("%w: %s %q found %v, and then %v", errWrong, q.key, q.text, q.answer, again)
				}
			}
			cpu += (r.pair.A.Usage().CPU - before) / time.Duration(max(1, repeats.Len())*len(k.queries))
			warm.Add(time.Now(), repeats.Quantile(0.5)) // once, or the fastest query would count most
			return err
		})
		if err != nil {
			return err
		}
		r.say("%s: %s %q finds %d", k.name, q.key, q.text, len(q.answer))
		found += len(q.answer)
		if len(q.answer) < q.least {
			wrong = fmt.Errorf("%w: %s %q found %d messages, but is in at least %d", errWrong, q.key, q.text, len(q.answer), q.least)
		}
	}
	r.figures.addUnder(k.name, figures{
		{"found", found}, {"cpu_ms", milliseconds(cpu)},
		{"warm_p50_ms", milliseconds(warm.Quantile(0.5))}, {"warm_max_ms", milliseconds(warm.Quantile(1))},
		{"cold_p50_ms", milliseconds(cold.Quantile(0.5))}, {"cold_max_ms", milliseconds(cold.Quantile(1))},
	})
	return wrong
}

// timeScan runs each query on a side without an index.
func (k *queryKind) timeScan(r *rig) error {
	r.say("%s: scanning", k.name)
	return r.session(wire.A, 0, func(c *client.IMAP) error {
		if _, err := c.Do("EXAMINE INBOX"); err != nil {
			return err
		}
		var took load.Latencies
		before := r.pair.A.Usage().CPU
		for _, q := range k.queries {
			scanned, err := q.ask(c, &took)
			if err != nil {
				return err
			}
			if !slices.Equal(scanned, q.answer) {
				return fmt.Errorf("%w: %s %q found %v with the index, and %v without", errWrong, q.key, q.text, q.answer, scanned)
			}
		}
		cpu := (r.pair.A.Usage().CPU - before) / time.Duration(len(k.queries))
		r.figures.addUnder(k.name, figures{{"scan_p50_ms", milliseconds(took.Quantile(0.5))}, {"scan_cpu_ms", milliseconds(cpu)}})
		return nil
	})
}
