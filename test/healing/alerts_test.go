package healing_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

const fleetRules = "../../deploy/alerts-fleet.yml"

func TestTheAlertsPageOnceForEachCause(t *testing.T) {
	pairtest.Need(t, "promtool", "prometheus")
	if out, err := exec.Command("promtool", "test", "rules", "testdata/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func (s *story) askHealer(path string) []byte {
	s.t.Helper()
	answer := must.Get(http.Get("http://" + s.HealerAddress() + path))(s.t)
	defer answer.Body.Close()
	return must.Get(io.ReadAll(answer.Body))(s.t)
}

// checkMonitoring holds what the healer serves to what the alerts need, while a site is silent.
func (s *story) checkMonitoring() {
	s.t.Helper()
	var metrics string
	must.Await(s.t, "the healer's page", func() bool {
		metrics = string(s.askHealer("/metrics"))
		return strings.Contains(metrics, `twinbox_fleet_page{cause="`+string(healing.SiteSilent))
	})
	for _, metric := range regexp.MustCompile(`twinbox_fleet_\w+`).FindAllString(string(must.Get(os.ReadFile(fleetRules))(s.t)), -1) {
		if !regexp.MustCompile(`\n` + metric + `[ {]`).MatchString(metrics) {
			s.t.Errorf("an alert needs %s, which the healer doesn't have", metric)
		}
	}
	var targets []struct {
		Targets []string
		Labels  map[string]string
	}
	must.Succeed(s.t, json.Unmarshal(s.askHealer("/targets"), &targets))
	if len(targets) != 2 || targets[0].Targets[0] != s.pair().Entry.Seats[0].Services.Admin || targets[1].Labels["fleet_host"] != s.b.Name || targets[1].Labels["pair"] != name {
		s.t.Errorf("the targets are %+v", targets)
	}
}
