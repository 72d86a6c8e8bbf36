// Command blackbox runs the steps of the black-box check against a cluster on any machines. See ../../README.md.
package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/test/blackbox"
)

func main() {
	root := &cobra.Command{
		Use:          "blackbox",
		Short:        "Check a Floorguard cluster's promises from the outside",
		SilenceUsage: true,
	}
	directory := root.PersistentFlags().String("record-dir", "record", "directory of the record")
	addStep := func(name, description string, run func(context.Context) error) *cobra.Command {
		command := &cobra.Command{
			Use:   name,
			Short: description,
			Args:  cobra.NoArgs,
			RunE:  func(c *cobra.Command, _ []string) error { return run(c.Context()) },
		}
		root.AddCommand(command)
		return command
	}

	var address string
	addStep(
		"backend",
		"Serve as every worker's model server, and record executions and fault events",
		func(context.Context) error {
			backend, err := blackbox.NewBackend(*directory)
			if err != nil {
				return err
			}
			return http.ListenAndServe(address, backend)
		},
	).Flags().
		StringVar(&address, "listen", "127.0.0.1:8000", "address to serve")

	var plan blackbox.Plan
	var scale int
	flags := addStep("setup", "Create the tenants and keys in a new cluster", func(ctx context.Context) error {
		if scale < 1 || len(plan.GatewayURLs) == 0 || len(plan.GuardOpsURLs) == 0 {
			return fmt.Errorf("--gateways and --guard-ops are required, and --scale (%d) must be at least 1", scale)
		}
		plan.SetScale(scale)
		return blackbox.Setup(ctx, &plan, *directory)
	}).Flags()
	flags.IntVar(&scale, "scale", 1, "multiplier of every rate and slot count")
	flags.StringVar(&plan.Executable, "floorguard", "floorguard", "path of the floorguard executable")
	flags.StringVar(&plan.ClusterFile, "cluster", "cluster/cluster.json", "cluster.json from floorguard init")
	flags.StringSliceVar(&plan.GatewayURLs, "gateways", nil, "URLs of gateway-1, gateway-2, ...")
	flags.StringSliceVar(&plan.GuardOpsURLs, "guard-ops", nil, "URLs of the guards' operations addresses")
	flags.BoolVar(&plan.UsesHTTP2, "http2", true, "send half of the attempts over HTTP/2")
	flags.DurationVar(&plan.MoveInterval, "move-interval", 200*time.Millisecond, "mean time between moves; 0 for none")
	flags.DurationVar(&plan.Deadline, "deadline", 300*time.Millisecond, "deadline of every contract")
	flags.DurationVar(&plan.DecisionTimeout, "decision-timeout", time.Second, "the gateways' --decision-timeout")
	flags.DurationVar(
		&plan.Tolerance,
		"tolerance",
		100*time.Millisecond,
		"clock error between machines, plus the observers' scheduling delay",
	)
	flags.DurationVar(&plan.LearnerTolerance, "learner-tolerance", 0, "noise allowed in the median admission time")

	var duration time.Duration
	var seed uint64
	var tenantNames []string
	var memoryBytes int64
	flags = addStep(
		"load",
		"Offer the workload until --duration or SIGTERM, and record every attempt",
		func(ctx context.Context) error {
			plan, err := blackbox.ReadPlan(*directory)
			if err != nil {
				return err
			}
			for _, name := range tenantNames {
				if !slices.ContainsFunc(plan.Tenants, func(tenant blackbox.Tenant) bool { return tenant.Name == name }) {
					return fmt.Errorf("--tenants has %q, which is not in the plan", name)
				}
			}
			blackbox.ReserveMemory(memoryBytes)
			ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
			defer stop()
			ctx, cancel := context.WithTimeout(ctx, duration)
			defer cancel()
			return blackbox.RunLoad(ctx, plan, *directory, seed, tenantNames...)
		},
	).Flags()
	flags.DurationVar(&duration, "duration", 5*time.Minute, "duration of the load")
	flags.Int64Var(&memoryBytes, "memory-bytes", 2<<30, "heap memory that the client maps before the load starts")
	flags.StringSliceVar(
		&tenantNames,
		"tenants",
		nil,
		"run only these tenants, to divide the load among machines (default: all)",
	)
	flags.Uint64Var(&seed, "seed", 1, "random seed")

	addStep("collect", "Look up every ticket, and store the audit log and the bills", func(ctx context.Context) error {
		plan, err := blackbox.ReadPlan(*directory)
		if err != nil {
			return err
		}
		return blackbox.Collect(ctx, plan, *directory)
	})
	addStep(
		"check",
		"Check the record, and exit with status 1 on a violation",
		func(context.Context) error { return checkRecord(*directory) },
	)

	if root.Execute() != nil {
		os.Exit(1)
	}
}

func checkRecord(directory string) error {
	record, err := blackbox.ReadRecord(directory)
	if err != nil {
		return err
	}
	result, err := blackbox.Check(record)
	if err != nil {
		return err
	}
	result.WriteReport(os.Stdout)
	if violated := result.GetViolatedRules(); len(violated) > 0 {
		return fmt.Errorf("%d rules were violated", len(violated))
	}
	return nil
}
