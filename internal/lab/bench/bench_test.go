package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/platter"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// A test machine may stall for far longer than one that is fit for benchmarks.
const smallRun = "--connections 8 --rival-connections 8 --quiet 1s "

// twinlab runs a command line, and returns the figures of its last line.
func twinlab(t *testing.T, line string) (map[string]string, error) {
	t.Helper()
	var out strings.Builder
	cli, err := kong.Must(new(Command), kong.Writers(&out, t.Output()), kong.BindTo(t.Context(), (*context.Context)(nil))).
		Parse(strings.Fields(smallRun + line))
	if err != nil {
		t.Fatal(err)
	}
	err = cli.Run()
	fmt.Fprint(t.Output(), out.String())
	figures := map[string]string{}
	for _, word := range strings.Fields(out.String()) {
		key, value, _ := strings.Cut(word, "=")
		figures[key] = value
	}
	return figures, err
}

// room bounds the pairs that run at once. Their load doesn't slow down with the machine, and sixteen on two cores
// leave a server too little to finish a link's handshakes in time.
var room = make(chan struct{}, runtime.GOMAXPROCS(0)+1)

// together runs subtests side by side, as far as there is room.
func together(t *testing.T, tests map[string]func(*testing.T)) {
	done := make(chan bool)
	for name, test := range tests {
		go func() {
			room <- struct{}{}
			defer func() { <-room }()
			done <- t.Run(name, test)
		}()
	}
	for range tests {
		<-done
	}
}

// passes runs a benchmark on Twinbox, and wants no wrong answer and these figures to be other than zero.
func passes(line string, nonZero ...string) func(*testing.T) {
	return func(t *testing.T) {
		figures, err := twinlab(t, line+" --server "+pairtest.Program(t))
		late := errors.Is(err, errMissed) && figures["result"] == "missed" // as a busy machine may be
		if !late && (err != nil || figures["result"] != "ok") {
			t.Fatal(err)
		}
		for _, key := range nonZero {
			if figures[key] == "" || figures[key] == "0" {
				t.Errorf("%s=%s", key, figures[key])
			}
		}
	}
}

// The rules for renumbering, at 50 deliveries a second on each side.
func TestBusyFolder(t *testing.T) {
	t.Parallel()
	const hot = "hot --mean 2000 --duration 7s --cases "
	together(t, map[string]func(*testing.T){
		"linked":             passes("hot --mean 2000 --duration 3s --cases linked", "linked.messages"),
		"cut":                passes(hot+"cut", "cut.invalidated_uids"),
		"cut, shared":        passes(hot+"cut --members 6", "cut.heard_p99_ms"),
		"cut, one read":      passes(hot+"cut-one", "cut-one.breaks"),
		"flapping":           passes(hot+"flap", "flap.invalidated_uids"),
		"flapping, one read": passes(hot+"flap-one", "flap-one.breaks"),
	})
}

func TestEachBenchmarkRuns(t *testing.T) {
	t.Parallel()
	const catchup = "catchup --mailboxes 24 --live 20 --opens 10 --shape "
	const roomy = ` --config disk_budget="1GiB"` // or deleted mail would give way on a machine whose own disk is over 75% full
	together(t, map[string]func(*testing.T){
		"steady":    passes("steady --mailboxes 10 --rate 50 --duration 1s", "replicated_per_s", "lag_samples", "disk_mib_s"),
		"kill":      passes("steady --mailboxes 10 --rate 20 --duration 2s --kill", "after_samples"),
		"wide":      passes(catchup+"wide --unchanged 5 --depth 2 --indexed", "catchup_s", "current_s", "safe_s", "copy_s", "peak_rss_mib"),
		"rebuild":   passes(catchup+"rebuild --timeline "+t.TempDir(), "safe_s", "copy_s", "changes_90_s", "cores_busy"),
		"seed":      passes(catchup+"seed --round-trip 10ms", "seed_s", "safe_vs_copy", "safe_vs_rebuild"),
		"split":     passes(catchup+"split --round-trip 10ms --link-mbit 100"+roomy, "catchup_s", "link_full_percent"),
		"day":       passes(catchup+"day --depth 5 --mean 2000 --messages 60 --changes 90 --commands 200"+roomy, "safe_s", "cpu_ms_per_change", "command_samples"),
		"day-split": passes(catchup+"day-split --depth 5 --mean 2000 --messages 60 --changes 90 --commands 200"+roomy, "safe_s", "command_samples"),
		"dense":     passes("dense --mailboxes 24 --depth 10 --mean 2000 --sessions 8 --commands 200 --live 20 --duration 3s --faults kill-a,cut,rebuild", "changes", "3.rebuild.safe_s", "a.q4.other_files"),
		"two":       passes("catchup --shape two --depth 50", "link_bytes"),
		"churn":     passes("churn --messages 150 --mailboxes 2 --rate 50", "messages"),
		"old":       passes("old --messages 400 --large 100 --mailboxes 4 --months 2 --stores old --rows listing,catchup,collect --duration 300ms --live 20 --backlog 5", "old.collect.open_samples"),
		"sessions":  passes("sessions --count 10 --rest 0s", "rss_after_mib"),
		"herd":      passes("herd --sessions 20 --cores 0 --scheme PLAIN --listed 10 --rate 20", "back_99_s", "ack_samples", "first_listing_vs_repeat"),
		"failover":  passes("failover --mailboxes 9 --rate 20 --commands 40 --mean 2000 --duration 1s --events kill,mute", "kill.delivery_max_ms", "mute.stay_read_max_ms", "renumbered"),
		"search":    passes("search --mib 0.3 --mean 2000 --queries 1 --prose ../../../docs", "index_percent", "word.found", "part.scan_p50_ms"),
		"bulk":      passes("bulk --messages 100", "expunge_s"),
		"flags":     passes("flags --sessions 8 --duration 300ms", "store_p50_ms"),
		"pipeline":  passes("pipeline --commands 10 --mean 2000", "b.store_s"),
		"running":   runningServers,
	})
}

func TestThePairWorksOnSpinningDisks(t *testing.T) {
	t.Parallel()
	d, err := platter.Mount(filepath.Join(t.TempDir(), "disk"))
	if err != nil {
		t.Skip(err)
	}
	must.Succeed(t, d.Close())
	together(t, map[string]func(*testing.T){
		"disks": passes("disks --messages 60 --mailboxes 3 --size 400000 --live 2 --rows verify,seed,listing,rebuild", "verify.mb_s", "seed.mb_s", "listing.messages", "rebuild.mb_s"),
	})
}

func TestBulliesGetClearAnswers(t *testing.T) {
	t.Parallel()
	const bully = "bully --untimed --scale 0.01 --scheme PLAIN --mean 2000 --rate 30 --calm 200ms --duration 1500ms --attacks "
	together(t, map[string]func(*testing.T){
		"copies": passes(bully+"copies", "copies.got_no_overquota", "copies.delivery_p99_ms"),
		"guess":  passes(bully+"guess", "guess.got_no_authenticationfailed", "guess.owner_login_ms"),
	})
}

func runningServers(t *testing.T) {
	p := pairtest.New(t, pair.Options{Users: 40})
	var dialled, imaps [2]string
	for side, s := range p.Servers() {
		dialled[side] = strings.Replace(s.Peer, "127.0.0.1", "127.0.0.2", 1) // as free as its twin
		var err error
		if imaps[side], _, err = offerTLS(s, fmt.Sprintf("peer.address = %q", dialled[side])); err != nil {
			t.Fatal(err)
		}
	}
	if err := p.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	passes(fmt.Sprintf("catchup --mailboxes 12 --live 20 --first-account 10 --tls --imap %s,%s --lmtp %s,%s --peer %s,%s --wire %s,%s",
		imaps[0], imaps[1], p.A.LMTP, p.B.LMTP, p.A.Peer, p.B.Peer, dialled[0], dialled[1]), "catchup_s")(t)
}

func TestChecksCanFail(t *testing.T) {
	t.Parallel()
	together(t, map[string]func(*testing.T){
		"Dovecot breaks the rules for a busy folder": func(t *testing.T) {
			pairtest.New(t, pair.Options{Dovecot: true}) // skips if there is none
			figures, err := twinlab(t, "hot --rival-only --cases cut --mean 2000 --rate 20 --duration 2s")
			if !errors.Is(err, errWrong) || figures["result"] != "wrong" || figures["cut.ambiguous_uids"] == "0" {
				t.Errorf("error %v", err)
			}
		},
		"a clock that stops too early": stopsTooEarly,
	})
}

func stopsTooEarly(t *testing.T) {
	o := Options{Server: pairtest.Program(t), Dir: t.TempDir(), Mean: mail.MeanSize, Connections: 2, Patience: time.Minute}
	r, err := newRig(o, 2, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	defer r.close()
	if err := r.furnish(t.Context(), func(int) int { return 1 }); err != nil {
		t.Fatal(err)
	}
	r.wire.Cut()
	if _, _, err := r.deliver(t.Context(), wire.A, 1, tally.Normal); err != nil {
		t.Fatal(err)
	}
	r.stopClock()
	if err := r.prove(t.Context()); err != nil || !errors.Is(r.wrong, tally.ErrBehind) || !strings.Contains(r.figures.String(), "wrong_mailboxes=1") {
		t.Errorf("error %v, wrong answer %v, figures %v", err, r.wrong, r.figures)
	}
}

func TestJudgeNumbers(t *testing.T) {
	type seen = map[uint32]mail.Token
	final := []tally.Entry{{Token: 10, UID: 21}}
	for name, c := range map[string]struct {
		shown []seen
		cuts  []mail.Token
		ok    bool
	}{
		"never renumbered":           {[]seen{{21: 10}, {21: 10}}, nil, true},
		"renumbered while linked":    {[]seen{{1: 10, 21: 10}, {21: 10}}, nil, false},
		"once for one break":         {[]seen{{1: 10, 21: 10}, {21: 10}}, []mail.Token{5}, true},
		"once, from each lane":       {[]seen{{1: 10, 21: 10}, {2: 10, 21: 10}}, []mail.Token{15}, true},
		"twice for one break":        {[]seen{{1: 10, 3: 10}, {21: 10}}, []mail.Token{5}, false},
		"twice for two breaks":       {[]seen{{1: 10, 3: 10}, {21: 10}}, []mail.Token{5, 15}, true},
		"for a break that was over":  {[]seen{{1: 10, 3: 10}, {21: 10}}, []mail.Token{3, 5}, false},
		"though one side was read":   {[]seen{{1: 10, 21: 10}}, []mail.Token{5}, false},
		"though both had the number": {[]seen{{1: 10}, {1: 10}}, []mail.Token{15}, false},
		"one UID for two messages":   {[]seen{{21: 10}, {21: 12}}, []mail.Token{5}, false},
	} {
		if _, err := judgeNumbers(final, c.shown, c.cuts); (err == nil) != c.ok {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// TestMain stands in for twinlab, which starts itself again as the bully's attacker.
func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] != "attacker" {
		m.Run()
	} else if err := new(Attacker).Run(context.Background()); err != nil {
		panic(err)
	}
}
