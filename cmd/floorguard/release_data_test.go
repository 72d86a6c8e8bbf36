package main

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

var recordedRelease = flag.String(
	"record-release",
	"",
	"path of a release's binary, named after the release; adds its data to "+releaseDirectory,
)

const (
	releaseDirectory    = "testdata/releases"
	releaseRequestCount = 1000
	releaseResultCount  = 3
	// These addresses are part of the data. Their ports are below those of dev and the ephemeral ones.
	releaseGuardAddress  = "127.0.0.1:7160"
	releaseWorkerAddress = "127.0.0.1:7161"
	// The retention outlasts the recordings, so their request IDs never expire.
	releaseTenants = `
settings: {request_id_retention: 876000h}
tenants:
  - {name: acme, contracts: [{model: sim, floor_rps: 20, deadline_ms: 300}]}
  - {name: hobby}
`
)

// releaseRecord is what a release answered. It is stored beside the data that the release wrote.
type releaseRecord struct {
	AdminToken string
	APIKeys    []string // request i uses APIKeys[i%len(APIKeys)]
	Tickets    []string
	Export     []string // the lines of 'audit export'
	Usage      json.RawMessage

	// The fields below are empty in the recordings that have no audit archive.
	ArchiveUsage json.RawMessage     // of the archive alone
	Flags        map[string][]string // by command, from its help

	// The fields below are empty in the recordings of 0.2.0 and earlier.
	HasBackup bool
	// SavedResultCount is the count of calls of createUnfetchedResult, whose responses the worker saved at its shutdown.
	SavedResultCount int

	// ClusterID is empty in the recordings of 0.3.0 and earlier, whose data adopts that of new credentials.
	ClusterID string
}

// TestReleasedDataOpens starts this build on the data of each release: log, sealed segments, snapshots,
// request ID archives, learner checkpoints, saved results, the audit archive, the cluster file and a backup.
func TestReleasedDataOpens(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(releaseDirectory, "*.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			data, record := extractRecording(t, path)
			requireFlags(t, record.Flags)
			if record.HasBackup {
				t.Run("backup", func(t *testing.T) {
					data, record := extractRecording(t, path)
					checkRecording(t, data, record, true)
				})
			}
			checkRecording(t, data, record, false)
		})
	}
}

func extractRecording(t *testing.T, path string) (data string, record releaseRecord) {
	data = t.TempDir()
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(data, archive))
	require.NoError(t, archive.Close())
	encoded, err := os.ReadFile(filepath.Join(data, "record.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &record))
	return data, record
}

// checkRecording compares this build's answers with record. If isRestored, the guard starts from the backup in data.
func checkRecording(t *testing.T, data string, record releaseRecord, isRestored bool) {
	c := newReleaseCluster(t, data, func(arguments ...string) *exec.Cmd { return newCommand(t, arguments...) })
	if record.ClusterID != "" {
		c.issueCredentials(record.ClusterID)
	}
	c.file.AdminToken, c.savesResults = record.AdminToken, record.SavedResultCount > 0
	if record.Flags != nil {
		c.useReleasedFiles()
		requireContainsJSON(t, record.ArchiveUsage, c.runOffline("usage", "--json", "--archive", c.archiveDirectory))
	}
	if isRestored {
		guardDirectory := filepath.Join(data, "guard")
		require.NoError(t, os.RemoveAll(guardDirectory))
		c.runOffline("restore", "--from", filepath.Join(data, "backup"), "--name", "guard-1", "--data-dir", guardDirectory)
	}
	c.start("--moved")
	if isRestored {
		c.acknowledgeRestore()
	}
	for range stablePollCount { // Each group of the copied data can start an epoch, which restarts the gateway.
		c.waitForGateway(record.APIKeys[0])
		time.Sleep(pollInterval)
	}
	for index, ticket := range record.Tickets {
		response := c.sendCompletion(record.APIKeys, index)
		if record.ClusterID == "" || response.StatusCode != http.StatusOK { // 0.3.1 also saves fetched results.
			require.Equal(t, http.StatusGone, response.StatusCode, "request %d", index)
		}
		require.Equal(t, ticket, response.Header.Get("Floorguard-Ticket"), "request %d", index)
	}
	for index := range record.SavedResultCount {
		c.requireSavedResult(record.APIKeys[0], index)
	}
	var usage map[string]any
	require.NoError(t, json.Unmarshal(record.Usage, &usage))
	usage["final"] = false // The range has no end.
	if isRestored {        // It includes the period that the restore lost.
		usage["lost_data"] = true
	}
	expectedUsage, err := json.Marshal(usage)
	require.NoError(t, err)
	requireContainsJSON(t, expectedUsage, c.readHistory("usage", "--json"))
	testsupport.WaitUntil(t, waitTimeout, pollInterval, "a new request completes", func() bool {
		return c.sendCompletion(record.APIKeys, len(record.Tickets)).StatusCode == http.StatusOK
	})

	export := c.exportTickets()
	require.Greater(t, len(export), len(record.Export))
	exportByKey := map[string]string{}
	for _, line := range export {
		exportByKey[getExportKey(t, line)] = line
	}
	for _, line := range record.Export {
		requireContainsJSON(t, []byte(line), exportByKey[getExportKey(t, line)])
	}
	if c.archiveDirectory != "" {
		c.archiveAndPrune()
	}
	c.readHistory("audit", "verify")
	c.readHistory("audit", "replay")
	c.readHistory("report", "--interval", "1h") // Each second since the recording would be an incomplete row.
	var logs string
	for _, process := range c.processes {
		logs += process.readOutput()
	}
	assert.NotContains(t, logs, "damaged")
	checkpoints, _ := filepath.Glob(filepath.Join(data, "learner", "shard-*.json"))
	assert.Equal(t, max(len(checkpoints), 2), strings.Count(logs, "checkpoint restored"))
}

// TestRecordRelease is run once for each release, with -record-release.
func TestRecordRelease(t *testing.T) {
	if *recordedRelease == "" {
		t.Skip("-record-release is not set")
	}
	data := t.TempDir()
	c := newReleaseCluster(
		t,
		data,
		func(arguments ...string) *exec.Cmd { return exec.Command(*recordedRelease, arguments...) },
	)
	require.NoError(t, os.Rename(filepath.Join(c.directory, "guard-1", "data"), filepath.Join(data, "guard")))
	c.savesResults = true
	c.start()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		output, err := c.newCommand("apply", "-f", writeFile(t, releaseTenants), "--cluster", c.getFilePath()).
			CombinedOutput()
		require.NoError(collect, err, "%s", output)
	}, waitTimeout, pollInterval)
	record := releaseRecord{ClusterID: c.file.ClusterID}
	for _, tenant := range []string{"acme", "hobby"} {
		var key struct{ Secret string }
		require.NoError(t, json.Unmarshal([]byte(c.run("key", "create", tenant, "--json")), &key))
		record.APIKeys = append(record.APIKeys, key.Secret)
		c.waitForGateway(key.Secret)
	}
	for index := range releaseRequestCount {
		switch index {
		case releaseRequestCount / 4:
			c.moveTenants("0")
		case releaseRequestCount / 2:
			c.restoreInPlace()
			c.run("shard", "add")
			c.moveTenants("2")
			c.run("apply", "-f", writeFile(t, "tenants: [{name: created-after-restore}]"))
			record.AdminToken = c.file.AdminToken
			c.waitForGateway(record.APIKeys[0])
		}
		response := c.sendCompletion(record.APIKeys, index)
		require.Equal(t, http.StatusOK, response.StatusCode)
		if index%2 == 0 { // The control group needs enough entries for a snapshot.
			c.run("token", "create")
		}
		record.Tickets = append(record.Tickets, response.Header.Get("Floorguard-Ticket"))
	}
	for index := range releaseResultCount {
		c.createUnfetchedResult(record.APIKeys[0], index)
	}
	record.SavedResultCount = releaseResultCount
	record.Export, record.Usage = c.exportTickets(), json.RawMessage(c.run("usage", "--json"))
	c.archiveDirectory = filepath.Join(data, "archive")
	c.archiveAndPrune()
	record.ArchiveUsage = json.RawMessage(c.runOffline("usage", "--json", "--archive", c.archiveDirectory))
	c.runOffline("backup", "--data-dir", filepath.Join(data, "guard"), "--to", filepath.Join(data, "backup"))
	record.HasBackup = true
	record.Flags = map[string][]string{}
	c.listFlags(record.Flags)
	require.NoError(t, os.Rename(c.getFilePath(), filepath.Join(data, clusterfile.FileName)))
	for _, process := range c.processes {
		require.NoError(t, process.terminate())
	}

	encoded, err := json.Marshal(record)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(data, "record.json"), encoded, 0o600))
	file, err := os.Create(filepath.Join(releaseDirectory, filepath.Base(*recordedRelease)+".zip"))
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(data)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}

func (c *releaseCluster) moveTenants(shard string) {
	for _, tenant := range []string{"acme", "hobby"} {
		c.run("shard", "move", tenant, shard)
	}
}

// restoreInPlace replaces the guard's directory with the restore of its own backup.
func (c *releaseCluster) restoreInPlace() {
	guardDirectory, backup := filepath.Join(c.dataDirectory, "guard"), c.TempDir()
	guard := &c.processes[len(c.processes)-1]
	require.NoError(c, (*guard).terminate())
	c.runOffline("backup", "--data-dir", guardDirectory, "--to", backup)
	require.NoError(c, os.RemoveAll(guardDirectory))
	c.runOffline("restore", "--from", backup, "--name", "guard-1", "--data-dir", guardDirectory)
	*guard = startCommand(c.T, c.newCommand((*guard).command.Args[1:]...))
	c.acknowledgeRestore()
}

// issueCredentials replaces the certificates with those of a new authority for clusterID.
func (c *releaseCluster) issueCredentials(clusterID string) {
	authority, err := pki.NewAuthority(clusterID)
	require.NoError(c, err)
	require.NoError(c, authority.Save(filepath.Dir(c.file.CAFile)))
	for _, role := range append(slices.Clone(pki.Roles), pki.RoleOperator) {
		identity := pki.Identity{Role: role, Name: strings.Replace(string(role), "guard", "guard-1", 1)}
		directory := filepath.Join(c.directory, identity.Name, "credentials")
		require.NoError(c, authority.Issue(directory, identity, pki.DefaultValidity, "127.0.0.1"))
	}
}

// releaseCluster has one node of each role, and starts with two shards. Its credentials are new in each run, and its data is in dataDirectory.
type releaseCluster struct {
	*testing.T
	newCommand               func(arguments ...string) *exec.Cmd
	directory, dataDirectory string
	archiveDirectory         string // empty without an audit archive
	savesResults             bool
	file                     *clusterfile.File
	gatewayURL               string
	processes                []*backgroundProcess
}

func newReleaseCluster(t *testing.T, dataDirectory string, newCommand func(...string) *exec.Cmd) *releaseCluster {
	c := &releaseCluster{T: t, newCommand: newCommand, directory: t.TempDir(), dataDirectory: dataDirectory}
	output, err := newCommand(
		"init",
		"--dir",
		c.directory,
		"--shards",
		"2",
		"--guard",
		"guard-1="+releaseGuardAddress,
	).CombinedOutput()
	require.NoError(t, err, "%s", output)
	c.file, err = clusterfile.Read(c.directory)
	require.NoError(t, err)
	return c
}

func (c *releaseCluster) getFilePath() string {
	return filepath.Join(c.directory, clusterfile.FileName)
}

func (c *releaseCluster) start(guardArguments ...string) {
	addresses := testsupport.FindFreeAddresses(c.T, 3)
	guard, worker := releaseGuardAddress, releaseWorkerAddress
	admin := addresses[0]
	learner := addresses[1]
	gateway := addresses[2]
	c.gatewayURL, c.file.FindNode("guard-1").AdminURL = "http://"+gateway, "https://"+admin
	require.NoError(c, c.file.Write(c.getFilePath()))
	startNode := func(role, name string, arguments ...string) {
		arguments = append([]string{role, "--credentials", filepath.Join(c.directory, name, "credentials")}, arguments...)
		c.processes = append(c.processes, startCommand(c.T, c.newCommand(arguments...)))
	}
	startNode("gateway", "gateway", "--listen", gateway, "--guards", guard)
	workerArguments := []string{"--listen", worker, "--guards", guard, "--model", "sim", "--slots", "8",
		"--capacity-rps", "200", "--service-time-ms", "5"}
	if c.savesResults {
		workerArguments = append(workerArguments, "--name", "worker-1", "--result-retention", "876000h",
			"--data-dir", filepath.Join(c.dataDirectory, "worker"))
	}
	// The file of 0.3.0 names no owner.
	if paths, _ := filepath.Glob(filepath.Join(c.dataDirectory, "worker", "unfetched-results")); len(paths) > 0 {
		workerArguments = append(workerArguments, "--import-results", paths[0])
	}
	startNode("worker", "worker", workerArguments...)
	startNode("learner", "learner", "--listen", learner, "--data-dir", filepath.Join(c.dataDirectory, "learner"))
	startNode("guard", "guard-1", append(guardArguments, "--listen", guard, "--admin-listen", admin, "--learners", learner,
		"--data-dir", filepath.Join(c.dataDirectory, "guard"), "--segment-bytes", "65536", "--request-ids-in-memory", "64",
		"--watermark-dir", filepath.Join(c.directory, "watermarks"))...)
}

// useReleasedFiles selects the recording's audit archive and cluster file.
func (c *releaseCluster) useReleasedFiles() {
	c.archiveDirectory = filepath.Join(c.dataDirectory, "archive")
	released, err := clusterfile.Read(c.dataDirectory)
	require.NoError(c, err)
	released.CAFile = c.file.CAFile
	c.file = released
}

func (c *releaseCluster) archiveAndPrune() {
	guardDirectory := filepath.Join(c.dataDirectory, "guard")
	c.runOffline("audit", "archive", "--data-dir", guardDirectory, "--to", c.archiveDirectory)
	c.runOffline("audit", "prune", "--data-dir", guardDirectory, "--archive", c.archiveDirectory)
}

var (
	helpFlagPattern       = regexp.MustCompile(`(?m)^ +(?:-[a-z], )?(--[a-z0-9-]+)(?: \S+)?  `)
	helpSubcommandPattern = regexp.MustCompile(`(?m)^  ([a-z]+)  +[A-Z]`)
)

// listFlags adds the flags of a command and of all its subcommands to flagsByCommand.
func (c *releaseCluster) listFlags(flagsByCommand map[string][]string, command ...string) {
	help, name := c.runOffline(append(command, "--help")...), strings.Join(command, " ")
	for _, match := range helpFlagPattern.FindAllStringSubmatch(help, -1) {
		flagsByCommand[name] = append(flagsByCommand[name], match[1])
	}
	for _, match := range helpSubcommandPattern.FindAllStringSubmatch(help, -1) {
		if match[1] != "help" {
			c.listFlags(flagsByCommand, append(slices.Clone(command), match[1])...)
		}
	}
}

// requireFlags requires that this build accepts each command and flag, unless the changelog has the flag's removal.
// A deprecated flag may be absent from the help.
func requireFlags(t *testing.T, flagsByCommand map[string][]string) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	require.NoError(t, err)
	for name, flags := range flagsByCommand {
		command := strings.Fields(name)
		help, err := newCommand(t, append(command, "--help")...).CombinedOutput()
		require.NoError(t, err, "%s", help)
		require.Contains(t, string(help), strings.TrimSpace("floorguard "+name))
		for _, flagName := range flags {
			isRemoved := strings.Contains(string(changelog), fmt.Sprintf("Remove `%s %s`", name, flagName))
			if !isRemoved && !strings.Contains(string(help), flagName+" ") {
				output, _ := newCommand(t, append(command, flagName+"=1", "--help")...).CombinedOutput()
				assert.NotContains(t, string(output), "unknown flag", "%s %s", name, flagName)
			}
		}
	}
}

// readHistory runs a command that reads the audit log.
func (c *releaseCluster) readHistory(arguments ...string) string {
	if c.archiveDirectory != "" {
		arguments = append(arguments, "--archive", c.archiveDirectory)
	}
	return c.run(arguments...)
}

func (c *releaseCluster) run(arguments ...string) string {
	c.Helper()
	return c.runOffline(append(arguments, "--cluster", c.getFilePath())...)
}

func (c *releaseCluster) runOffline(arguments ...string) string {
	c.Helper()
	var errorOutput strings.Builder
	command := c.newCommand(arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(c, err, "%v: %s", arguments, &errorOutput)
	return string(output)
}

// waitForGateway waits until the gateway accepts apiKey and the worker is live. It admits nothing.
func (c *releaseCluster) waitForGateway(apiKey string) {
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		_, body := sendRequest(collect, http.DefaultClient, http.MethodGet, c.gatewayURL+"/v1/requests/unused", apiKey, "")
		require.Contains(collect, body, "request_not_found")
		output, err := c.newCommand("status", "--check", "--cluster", c.getFilePath()).CombinedOutput()
		require.NoError(collect, err, "%s", output)
	}, waitTimeout, pollInterval)
}

// sendCompletion sends request number index, and returns its response with the body consumed.
func (c *releaseCluster) sendCompletion(apiKeys []string, index int) *http.Response {
	request, err := http.NewRequest(
		http.MethodPost,
		c.gatewayURL+"/v1/completions",
		strings.NewReader(`{"model": "sim", "prompt": "Hello"}`),
	)
	require.NoError(c, err)
	request.Header.Set("Authorization", "Bearer "+apiKeys[index%len(apiKeys)])
	request.Header.Set("Idempotency-Key", fmt.Sprint("request-", index))
	response, err := http.DefaultClient.Do(request)
	require.NoError(c, err)
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(c, err)
	require.NoError(c, response.Body.Close())
	return response
}

// createUnfetchedResult completes asynchronous request number index, with index+1 completion tokens.
func (c *releaseCluster) createUnfetchedResult(apiKey string, index int) {
	body := fmt.Sprintf(`{"model": "sim", "prompt": "Hello", "max_tokens": %d}`, index+1)
	request, err := http.NewRequest(http.MethodPost, c.gatewayURL+"/v1/completions", strings.NewReader(body))
	require.NoError(c, err)
	request.Header.Set("Authorization", "Bearer "+apiKey)
	request.Header.Set("Idempotency-Key", fmt.Sprint("unfetched-", index))
	request.Header.Set("Prefer", "respond-async")
	response, err := http.DefaultClient.Do(request)
	require.NoError(c, err)
	require.NoError(c, response.Body.Close())
	require.Equal(c, http.StatusAccepted, response.StatusCode)
	testsupport.WaitUntil(c.T, waitTimeout, pollInterval, "no ticket is open", func() bool {
		return gjson.Get(c.run("usage", "--json"), "open_tickets").Raw == "0"
	})
}

// requireSavedResult requires that a lookup has the response of createUnfetchedResult.
func (c *releaseCluster) requireSavedResult(apiKey string, index int) {
	url := fmt.Sprint(c.gatewayURL, "/v1/requests/unfetched-", index)
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		_, body := sendRequest(collect, http.DefaultClient, http.MethodGet, url, apiKey, "")
		require.NotEmpty(collect, gjson.Get(body, "response.choices.0.text").Str, body)
		require.EqualValues(collect, index+1, gjson.Get(body, "response.usage.completion_tokens").Int(), body)
	}, waitTimeout, pollInterval)
}

// acknowledgeRestore replaces the admin token, and ends the suspension of the API keys.
func (c *releaseCluster) acknowledgeRestore() {
	credentials := filepath.Join(c.directory, "guard-1", "credentials")
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		token, err := c.newCommand("token", "recover", "--credentials", credentials, "--cluster", c.getFilePath()).Output()
		require.NoError(collect, err)
		c.file.AdminToken = strings.TrimSpace(string(token))
	}, waitTimeout, pollInterval)
	require.NoError(c, c.file.Write(c.getFilePath()))
	// A shard that resumes after an acknowledgement needs another one.
	for range stablePollCount {
		require.EventuallyWithT(c, func(collect *assert.CollectT) {
			for _, command := range [][]string{{"restore", "acknowledge"}, {"status", "--check"}} {
				output, err := c.newCommand(append(command, "--cluster", c.getFilePath())...).CombinedOutput()
				require.NoError(collect, err, "%s", output)
			}
		}, waitTimeout, pollInterval)
		time.Sleep(pollInterval)
	}
}

// exportTickets returns the admissions and outcomes in the audit log.
func (c *releaseCluster) exportTickets() (lines []string) {
	for line := range strings.Lines(c.readHistory("audit", "export")) {
		if key := getExportKey(c.T, line); strings.HasPrefix(key, "admit ") || strings.HasPrefix(key, "outcome ") {
			lines = append(lines, line)
		}
	}
	return lines
}

func getExportKey(t *testing.T, line string) string {
	var event struct {
		Type string
		ID   any
	}
	require.NoError(t, json.Unmarshal([]byte(line), &event))
	return fmt.Sprint(event.Type, " ", event.ID)
}

// requireContainsJSON requires each field of the object expected, at any depth, in the object actual.
// A later build may add fields.
func requireContainsJSON(t *testing.T, expected []byte, actual string) {
	t.Helper()
	var expectedFields, actualFields map[string]any
	require.NoError(t, json.Unmarshal(expected, &expectedFields))
	require.NoError(t, json.Unmarshal([]byte(actual), &actualFields))
	delete(expectedFields, "cursor") // It depends on how far the other groups' logs had been read.
	removeAddedFields(expectedFields, actualFields)
	require.Equal(t, expectedFields, actualFields)
}

// removeAddedFields deletes the fields of actual that expected lacks.
func removeAddedFields(expected, actual any) {
	switch actual := actual.(type) {
	case map[string]any:
		expectedFields, _ := expected.(map[string]any)
		for name, value := range actual {
			if expectedValue, found := expectedFields[name]; found {
				removeAddedFields(expectedValue, value)
			} else {
				delete(actual, name)
			}
		}
	case []any:
		expectedElements, _ := expected.([]any)
		for index := range min(len(expectedElements), len(actual)) {
			removeAddedFields(expectedElements[index], actual[index])
		}
	}
}
