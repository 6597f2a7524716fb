package demo

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/ops/standinhost"
)

// standInQuota is each pair's.
const standInQuota = 1 << 30

// startStandIn runs one for all the pairs, in this process, and names it in their configurations.
func startStandIn(root string, pairs []*pair, ports *ports) (address string, stop func(), err error) {
	dir := filepath.Join(root, "stand-in")
	var port config.Listener
	if err := ports.take(&port.Listen); err != nil {
		return "", nil, err
	}
	var list string
	for _, p := range pairs {
		keys, err := config.Peer{KeyFile: filepath.Join(p.dir, "pair.key")}.Keys()
		if err != nil {
			return "", nil, err
		}
		line, _ := standinhost.Line(p.name(), keys[len(keys)-1], standInQuota) // that name is good
		list += line
		for _, s := range p.sides {
			s.config.StandIn = port.Listen
		}
	}
	if err := os.WriteFile(dir+".pairs", []byte(list), 0o600); err != nil {
		return "", nil, err
	}
	logFile, err := os.OpenFile(dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return "", nil, err
	}
	log := slog.New(slog.NewTextHandler(logFile, nil))
	host, err := standinhost.Open(standinhost.Options{Dir: dir, Admission: standinhost.PairsFile(dir + ".pairs"), Port: port, Log: log})
	if err != nil {
		logFile.Close()
		return "", nil, fmt.Errorf("starting the stand-in: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer logFile.Close()
		if err := host.Run(ctx); err != nil {
			log.Error("the stand-in has failed", "error", err)
		}
	}()
	return port.Listen.Port(), func() {
		cancel()
		<-ended
	}, nil
}
