package main

import (
	"fmt"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/server"
)

type volumeCommand struct {
	Accept volumeAcceptCommand `cmd:"" help:"Take what is at a path now in place of a lost volume, or of lost metadata."`
}

type volumeAcceptCommand struct {
	configFlag
	Path string `arg:"" type:"path" help:"The path that status, or the server's refusal, names."`
}

func (c volumeAcceptCommand) Run() error {
	settings, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	volumes, err := server.SurveyVolumes(settings)
	if err != nil {
		return err
	}
	if err := volumes.Accept(c.Path); err != nil {
		return err
	}
	fmt.Printf("The next start takes %s as it is now, and the peer sends what it lacks.\n", c.Path)
	if err := volumes.Err(); err != nil {
		fmt.Printf("This would still stop it:\n%v\n", err)
	}
	return nil
}
