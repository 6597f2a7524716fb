package main

type hostCommand struct {
	hostAgentCommands
	hostOperations
}

type fleetCommand struct {
	fleetSetupCommands
	Plan    fleetPlanCommand    `cmd:"" help:"Say which pairs are being healed or moved, what comes next, and what needs you."`
	Upgrade fleetUpgradeCommand `cmd:"" help:"Restart one host after another with the version that you have installed on it."`
}
