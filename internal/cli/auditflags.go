package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
)

// progressInterval is the time before the first progress line, and between two.
const progressInterval = 2 * time.Second

// historyFlags select where a command reads the audit log.
type historyFlags struct {
	command                   *cobra.Command
	dataDirectories, archives []string
	cluster                   *clusterFlags
	quiet                     bool
}

func addHistoryFlags(command *cobra.Command) *historyFlags {
	flags := &historyFlags{command: command, cluster: addClusterFlags(command)}
	command.Flags().
		StringArrayVar(&flags.dataDirectories, "data-dir", nil,
			"read a guard's data `directory` instead of a cluster (repeatable)")
	command.Flags().Lookup("data-dir").Annotations = map[string][]string{rivalFlagsAnnotation: {"cluster", "admin-urls"}}
	command.Flags().StringArrayVar(&flags.archives, "archive", nil, "also read an archive `directory` (repeatable)")
	command.Flags().BoolVar(&flags.quiet, "quiet", false, "print no progress")
	return flags
}

func (f *historyFlags) getSources() ([]audit.Source, error) {
	var sources []audit.Source
	if directories := append(audit.Directories(f.archives), f.dataDirectories...); len(directories) > 0 {
		sources = append(sources, directories)
	}
	if len(f.dataDirectories) > 0 || len(f.archives) > 0 && !f.cluster.isSet() {
		return sources, nil
	}
	file, err := f.cluster.loadFile()
	if err != nil {
		return nil, err
	}
	config, err := remote.NewConfig(file)
	return append(sources, remote.NewSource(config)), err
}

func (f *historyFlags) openLog() (*audit.Log, error) {
	sources, err := f.getSources()
	if err != nil {
		return nil, err
	}
	log, err := audit.Open(f.command.Context(), sources...)
	if err != nil || f.quiet {
		return log, err
	}
	if count := log.CountUncommitted(); count > 0 {
		f.command.PrintErrf(
			"left out the last %d entries, which this disk does not know to be committed; a cluster's leader does\n",
			count,
		)
	}
	printed := time.Now()
	log.Progress = func(readCount, totalCount int) {
		if time.Since(printed) >= progressInterval {
			printed = time.Now()
			f.command.PrintErrf("read %d of %d log segments\n", readCount, totalCount)
		}
	}
	return log, nil
}

// timeValue is a pflag.Value for an instant.
type timeValue struct{ *time.Time }

func (timeValue) Type() string { return "time" }

func (v timeValue) String() string {
	if v.IsZero() {
		return ""
	}
	return v.Format(time.RFC3339Nano)
}

func (v timeValue) Set(text string) error {
	parsed, err := audit.ParseBound(text)
	*v.Time = protocol.ClampTime(parsed)
	return err
}

func addQueryFlags(command *cobra.Command) *audit.Query {
	query := new(audit.Query)
	command.Flags().
		Var(timeValue{&query.From}, "from", "start of the range, inclusive: RFC 3339, a UTC date or month, or Unix seconds")
	command.Flags().Var(timeValue{&query.To}, "to", "end of the range, exclusive")
	command.Flags().StringVar(&query.Tenant, "tenant", "", "only this tenant")
	command.Flags().StringVar(&query.Model, "model", "", "only this model")
	return query
}

// tableFlags select the format of a result.
type tableFlags struct{ json, csv bool }

func addTableFlags(command *cobra.Command) *tableFlags {
	flags := new(tableFlags)
	command.Flags().BoolVar(&flags.json, "json", false, "print JSON")
	command.Flags().BoolVar(&flags.csv, "csv", false, "print CSV")
	command.MarkFlagsMutuallyExclusive("json", "csv")
	return flags
}

// printResult prints value as JSON, the first table as CSV, or all tables as text.
func (f *tableFlags) printResult(output io.Writer, value any, tables ...audit.Table) error {
	switch {
	case f.json:
		return printIndentedJSON(output, value)
	case f.csv:
		return tables[0].WriteCSV(output)
	}
	for index, table := range tables {
		if index > 0 {
			if _, err := fmt.Fprintln(output); err != nil {
				return err
			}
		}
		if err := table.WriteText(output); err != nil {
			return err
		}
	}
	return nil
}
