package bench

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

const mebibyte = 1 << 20

// figures are a run's results, in order. A key ends in its unit.
type figures []figure

type figure struct {
	key   string
	value any
}

func (f *figures) add(key string, value any) { *f = append(*f, figure{key, value}) }

func (f *figures) addUnder(prefix string, more figures) {
	for _, each := range more {
		f.add(prefix+"."+each.key, each.value)
	}
}

func (f *figures) addResult(err error) {
	verdict := "ok"
	if errors.Is(err, errWrong) {
		verdict = "wrong"
	} else if errors.Is(err, errMissed) {
		verdict = "missed"
	} else if err != nil {
		verdict = "failed"
	}
	f.add("result", verdict)
}

// times is a load.Latencies or a load.Histogram.
type times interface {
	Len() int
	Quantile(q float64) time.Duration
}

func (f *figures) addLatencies(name string, l times) {
	if l.Len() > 0 {
		f.add(name+"_samples", l.Len())
		f.add(name+"_p50_ms", milliseconds(l.Quantile(0.5)))
		f.add(name+"_p99_ms", milliseconds(l.Quantile(0.99)))
		f.add(name+"_max_ms", milliseconds(l.Quantile(1)))
	}
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// compare adds a rival's figures under its name, and ours over theirs for the headline ones.
func (f *figures) compare(rival string, theirs figures) {
	headline := []string{"catchup_s", "replicated_per_s", "cpu_s_per_1000", "ack_p99_ms", "lag_p99_ms"}
	var ratios figures
	for _, their := range theirs {
		i := slices.IndexFunc(*f, func(our figure) bool { return our.key == their.key })
		if i >= 0 && slices.Contains(headline, their.key) {
			ratios.add(their.key+"_vs_"+rival, (*f)[i].value.(float64)/their.value.(float64))
		}
		f.add(rival+"_"+their.key, their.value)
	}
	*f = append(*f, ratios...)
}

func (f figures) String() string {
	words := make([]string, len(f))
	for i, each := range f {
		value := fmt.Sprint(each.value)
		if x, ok := each.value.(float64); ok && x != 0 {
			// At least three significant digits, and never an exponent.
			value = strconv.FormatFloat(x, 'f', max(0, 2-int(math.Floor(math.Log10(math.Abs(x))))), 64)
		}
		words[i] = each.key + "=" + value
	}
	return strings.Join(words, " ")
}
