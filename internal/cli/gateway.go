package cli

import (
	"context"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/gateway"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/guardcache"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func init() { registerCommand(newGatewayCommand) }

var gatewayRoutings = map[string]lifecycle.Routing{
	"auto":   lifecycle.RouteAuto,
	"direct": lifecycle.RouteDirect,
	"relay":  lifecycle.RouteRelay,
}

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{Use: "gateway", Short: "Run a gateway, which serves the tenant API",
		Example: `  floorguard gateway --credentials gateway/credentials --name gateway-1 \
    --guards guard-1.internal:7000,guard-2.internal:7000,guard-3.internal:7000 \
    --listen :8443 --tls-cert api.pem --tls-key api-key.pem --ops-listen :9101 --drain-delay 10s`}
	node := addNodeFlags(command, pki.RoleGateway)
	flags := command.Flags()
	config := gateway.NewDefaultConfig()
	address := flags.String("listen", "127.0.0.1:8080", "`address` of the tenant API")
	routing := flags.String(
		"routing",
		"auto",
		"auto (through the cell's guards), direct (to each shard leader) or relay (through one guard)",
	)
	cell := flags.Uint16("cell", 0, "`shard` whose cell the gateway joins (default: chosen by the cluster)")
	flags.StringSliceVar(
		&config.Guards,
		"guards",
		nil,
		"guard `addresses`, comma-separated; the other guards are discovered (required)",
	)
	flags.StringVar(
		&config.TLSCertificateFile,
		"tls-cert",
		"",
		"PEM certificate chain `file` for the tenant API; reloads without a restart",
	)
	flags.StringVar(&config.TLSKeyFile, "tls-key", "", "PEM private key `file` for --tls-cert")
	flags.BoolVar(&config.AllowPlaintext, "allow-plaintext", false, "serve without TLS on an address that is not loopback")
	flags.DurationVar(
		&config.DecisionTimeout,
		"decision-timeout",
		config.DecisionTimeout,
		"time to wait for the guard before answering guard_unavailable",
	)
	flags.DurationVar(
		&config.ReadTimeout,
		"read-timeout",
		config.ReadTimeout,
		"time that a client may take to send a request",
	)
	flags.DurationVar(
		&config.DrainDelay,
		"drain-delay",
		config.DrainDelay,
		"time to keep accepting after SIGTERM, while /readyz fails",
	)
	flags.DurationVar(
		&config.DrainTimeout,
		"drain-timeout",
		config.DrainTimeout,
		"time after --drain-delay at which open requests are cut; 0 waits until they end",
	)
	flags.DurationVar(
		&config.FlushInterval,
		"flush-interval",
		config.FlushInterval,
		"least average time between packets to guards while cores are scarce",
	)
	flags.DurationVar(
		&config.CoalesceInterval,
		"coalesce-interval",
		config.CoalesceInterval,
		"time between rounds of input while cores are scarce; 0 disables",
	)
	flags.IntVar(
		&config.MaxRequestBytes,
		"max-request-bytes",
		config.MaxRequestBytes,
		"largest request body, unless a contract allows more",
	)
	flags.Int64Var(
		&config.InFloorBytes,
		"in-floor-bytes",
		config.InFloorBytes,
		"memory for each contracted tenant's in-floor requests (default: a share of half the machine's)",
	)
	flags.Int64Var(
		&config.BestEffortBytes,
		"best-effort-bytes",
		config.BestEffortBytes,
		"memory for all best-effort requests (default: an eighth of the machine's, at most 512 MiB)",
	)
	flags.IntVar(
		&config.MaxConnections,
		"max-connections",
		0,
		"most tenant connections (default: three quarters of the descriptor limit)",
	)
	command.RunE = node.wrapRun(func(ctx context.Context, environment *nodeEnvironment) (err error) {
		var found bool
		config.Routing, found = gatewayRoutings[*routing]
		if !found {
			return fmt.Errorf("invalid --routing %q: expected auto, direct or relay", *routing)
		}
		if flags.Changed("cell") {
			config.RequestedCell = new(protocol.ShardID(*cell))
		}
		if config.Address, err = net.ResolveTCPAddr("tcp", *address); err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		config.Credentials, config.Versions = environment.Credentials, environment.Versions
		config.Logger = environment.Logger
		config.Ops = environment.Ops
		config.Name, config.EnableFaultInjection = environment.Name, environment.EnableFaultInjection
		config.GuardCache = guardcache.Open(config.Credentials.GetClusterID(), config.Guards, config.Logger)
		defer config.GuardCache.Close()
		config.DiscoveredGuards = config.GuardCache.Merge(getDiscoveredGuards())
		if config.Unreported, err = getUnreportedCounts(); err != nil {
			return err
		}
		return gateway.Run(ctx, config)
	})
	return command
}
