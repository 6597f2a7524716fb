package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheRotaKnowsItsOldestCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, read := map[string]file{}, map[string]time.Time{}
		for i := range 25 {
			files[fmt.Sprint(i)] = file{Size: int64(i) << 20}
		}
		var r rota
		for range 3 * rotaRuns {
			time.Sleep(time.Hour)
			for _, name := range r.advance(files) {
				read[name] = time.Now()
			}
			for name := range files {
				if read[name].Before(r.Checked) {
					t.Fatalf("it says %v, but %s was last read at %v", r.Checked, name, read[name])
				}
			}
		}
		if time.Since(r.Checked) > 2*rotaRuns*time.Hour {
			t.Errorf("it still says %v", r.Checked)
		}
	})
}
