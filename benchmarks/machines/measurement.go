package main

import (
	"encoding/gob"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const measurementFileName = "measurement.gob.zst"

// machineRecord is what one machine measured in a run.
type machineRecord struct {
	Host string
	// Roles names what the machine runs, such as "gateway" or "load+worker".
	Roles     string
	CoreCount int
	// SortTime is the result of probeProcessor.
	SortTime time.Duration
	// ClockProbes were taken before and after the load.
	ClockProbes [2]clockProbe
	// StartTime lasts until the nodes are ready. DrainTime lasts from the end of the load to the last response.
	StartTime, DrainTime, PackTime time.Duration
	// Usages has an element for each usageInterval of the load.
	Usages []usage
	Traces []trace
}

// measuredPhase is a phase of the scenario. Its times count from the start of the load.
type measuredPhase struct {
	Name        string
	Start, End  time.Duration
	RequestRate float64
	// LeaderStages has the shard leaders' histograms by stage.
	LeaderStages map[string]history.Histogram
}

// measurement is all that the reports need, so that they can be written again elsewhere.
type measurement struct {
	Phases   []measuredPhase
	Machines []machineRecord
	// HostsByNode has the machine of each node's name, each worker's name and each guard's address.
	HostsByNode map[string]string
	// FaultTimes are the starts and ends of the faults.
	FaultTimes []time.Duration
}

func getRecordFileName(host string) string { return "machine-" + host + ".gob.zst" }

func (m *machine) writeRecord() error {
	return writeGob(m.getPath(recordsDirectory, getRecordFileName(m.host)), m.record)
}

// writeMeasurement combines the machines' records, and writes the reports.
func (m *machine) writeMeasurement() error {
	result := measurement{HostsByNode: make(map[string]string), Machines: make([]machineRecord, len(m.listHosts()))}
	for index, host := range m.listHosts() {
		if err := readGob(m.getPath(runDirectory, getRecordFileName(host)), &result.Machines[index]); err != nil {
			return err
		}
	}
	for _, node := range m.buildNodes() {
		for _, name := range slices.Concat(node.Workers, []string{node.Name, node.Address}) {
			result.HostsByNode[name] = node.host
		}
	}
	var start time.Duration
	for _, phase := range m.scenario.Phases {
		measured := measuredPhase{Name: phase.Name, Start: start, End: start + phase.Duration}
		for _, group := range m.scenario.Groups {
			measured.RequestRate += group.RateRPS * phase.GetMultiplier(group.Name)
		}
		result.Phases, start = append(result.Phases, measured), measured.End
	}
	if !m.isBareChain {
		if err := result.addObservations(m.getPath(runDirectory)); err != nil {
			return err
		}
	}
	if err := writeGob(filepath.Join(m.outputDirectory, measurementFileName), result); err != nil {
		return err
	}
	return writeReports(m.outputDirectory)
}

func (s *measurement) addObservations(directory string) error {
	run, err := history.ReadRun(directory)
	if err != nil {
		return err
	}
	for part := range run.Parts {
		var observations history.Observations
		if err := history.ReadJSON(history.GetObservationsPath(directory, part), &observations); err != nil {
			return err
		}
		for _, fault := range observations.Faults {
			for _, at := range []int64{fault.Start, fault.Reverted, fault.End} {
				if at != 0 {
					s.FaultTimes = append(s.FaultTimes, time.Duration(at-run.Start)*time.Microsecond)
				}
			}
		}
		for phase, metrics := range observations.Metrics {
			if hops := metrics.Roles[string(pki.RoleGuard)].Hops; hops != nil {
				s.Phases[phase].LeaderStages = hops
			}
		}
	}
	return nil
}

// writeReports writes the tables of the measurement in directory.
func writeReports(directory string) error {
	var s measurement
	if err := readGob(filepath.Join(directory, measurementFileName), &s); err != nil {
		return err
	}
	return errors.Join(
		writeTables(filepath.Join(directory, "machines.txt"), s.buildMachineTable(), s.buildStageTable()),
		writeTables(filepath.Join(directory, "roles.txt"), s.buildRoleTable()),
		writeTables(filepath.Join(directory, "hops.txt"), s.buildTraceTables()...),
	)
}

func writeGob(path string, value any) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(file)
	if err == nil {
		err = errors.Join(gob.NewEncoder(compressor).Encode(value), compressor.Close())
	}
	return errors.Join(err, file.Close())
}

func readGob(path string, value any) error {
	file, err := history.OpenRecords(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewDecoder(file).Decode(value), file.Close())
}
