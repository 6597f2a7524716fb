package filter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	suffix      = ".sieve"
	reloadEvery = 2 * time.Second
)

// operator is the operator's scripts, as they were read together.
type operator struct {
	before, after []named
	global        map[string]*sieve.Script
}

// Watch follows changes to the operator's scripts until ctx ends. While any is broken, all stay as they were.
func (f *Filter) Watch(ctx context.Context) {
	for complaint := ""; sleep.For(ctx, reloadEvery); {
		if err := f.reload(); err == nil {
			complaint = ""
		} else if err.Error() != complaint {
			complaint = err.Error()
			f.opts.Log.Error("still using the operator's earlier Sieve scripts: correct the new ones", "error", err)
		}
	}
}

func (f *Filter) reload() error {
	before, beforeErr := f.read(f.opts.Before...)
	after, afterErr := f.read(f.opts.After...)
	global, globalErr := f.read(f.opts.Global)
	if err := errors.Join(beforeErr, afterErr, globalErr); err != nil {
		return err
	}
	o := &operator{before, after, map[string]*sieve.Script{}}
	for _, s := range global {
		o.global[strings.TrimSuffix(filepath.Base(s.name), suffix)] = s.script
	}
	f.operator.Store(o)
	return nil
}

func (f *Filter) read(paths ...string) (scripts []named, problems error) {
	for _, path := range paths {
		files, err := filesAt(path)
		problems = errors.Join(problems, err)
		for _, file := range files {
			text, err := os.ReadFile(file)
			s := named{file, f.compiled.get(string(text))}
			if s.err != nil {
				err = fmt.Errorf("%s, %w", file, s.err)
			}
			scripts, problems = append(scripts, s), errors.Join(problems, err)
		}
	}
	return scripts, problems
}

func filesAt(path string) (files []string, err error) {
	if path == "" {
		return nil, nil
	}
	if info, err := os.Stat(path); err != nil {
		return nil, err
	} else if !info.IsDir() {
		return []string{path}, nil
	}
	entries, err := os.ReadDir(path)
	for _, e := range entries {
		if strings.HasSuffix(e.Name(), suffix) && !strings.HasPrefix(e.Name(), ".") {
			files = append(files, filepath.Join(path, e.Name()))
		}
	}
	return files, err
}
