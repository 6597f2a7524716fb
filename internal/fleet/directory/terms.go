package directory

import (
	"context"
	"strings"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
)

// termsKind lies below wishKey, where no host can write.
const termsKind = "terms/"

// noteTerms stores those of a request to join, which takes the token. One of 1.3.0 has none.
func (d Doorkeeper) noteTerms(ctx context.Context, host string, asked []byte) error {
	op := etcd.OpDelete(wishKey + termsKind + host)
	if terms := decodeOrZero[healing.Terms](asked); config.IsHostName(terms.Site) {
		op = etcd.OpPut(wishKey+termsKind+host, encode(terms))
	}
	_, err := d.Client.txn(ctx, nil, []etcd.Op{op})
	return err
}

// believeOnce takes the terms of a host that has none from its report.
func (d Doorkeeper) believeOnce(ctx context.Context) error {
	known, unknown := map[string]bool{}, []string(nil)
	hosts, err := d.Client.names(ctx, wishKey+termsKind)
	for _, host := range hosts {
		known[host] = true
	}
	if err == nil {
		unknown, err = d.Client.names(ctx, hostKey)
	}
	for _, path := range unknown {
		host, isReport := strings.CutSuffix(path, "/"+reportLeaf)
		if err != nil || !isReport || known[host] || !config.IsHostName(host) {
			continue
		}
		var got *etcd.GetResponse
		if got, err = d.Client.get(ctx, hostKey+path); err != nil || len(got.Kvs) == 0 {
			continue
		}
		report := decodeReport(got.Kvs[0].Value)
		terms := healing.Terms{Site: report.Site}
		for _, v := range report.Volumes {
			terms.Size += v.Size
		}
		if config.IsHostName(terms.Site) {
			_, err = d.Client.txn(ctx, nil, []etcd.Op{putNew(wishKey+termsKind+host, encode(terms))})
		}
	}
	return err
}
