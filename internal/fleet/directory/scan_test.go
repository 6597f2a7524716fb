package directory

import (
	"fmt"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory/embedded"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/ports"
)

func TestALongScanSeesEachKeyOnceAtOneRevision(t *testing.T) {
	address := must.Get(ports.Reserve())(t)
	t.Cleanup(must.Get(embedded.Start(embedded.Options{Dir: t.TempDir(), Listen: address}))(t).Close)
	c := must.Get(Open(config.Directory{Endpoints: []string{"http://" + address}}))(t)
	defer c.Close()
	c.pageSize = 3
	var want, got []string
	for i := range 50 { // etcd streams these in three parts
		want = append(want, fmt.Sprintf("%02d", i))
		must.Get(c.etcd.Put(t.Context(), placeKey+want[i], ""))(t)
	}
	must.Get(c.scan(t.Context(), placeKey, func(name string, _ []byte, _ int64) error {
		got = append(got, name)
		_, err := c.etcd.Put(t.Context(), placeKey+"49"+name, "too late")
		return err
	}))(t)
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
