package meta_test

import (
	"os"
	"regexp"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestNoTwoKindsOfKeyShareTheirFirstByte(t *testing.T) {
	rows := regexp.MustCompile(`(\w+Key) += '(.)'`).FindAllSubmatch(must.Get(os.ReadFile("keys.go"))(t), -1)
	if len(rows) == 0 {
		t.Fatal("the table was not found")
	}
	taken := map[byte][]byte{}
	for _, row := range rows {
		if other := taken[row[2][0]]; other != nil {
			t.Errorf("%s and %s both begin with %s", other, row[1], row[2])
		}
		taken[row[2][0]] = row[1]
	}
}
