package checker

import (
	"cmp"
	"io"
	"math/rand"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// The parts to which replaceWithPacks assigns the sources.
const (
	loadPart = iota
	workerPart
	guardPart
)

// replaceWithPacks packs the directory's records as three machines would, and removes the originals.
func (f *fixture) replaceWithPacks(t *testing.T, directory string) {
	t.Helper()
	parts := []Sources{loadPart: {Generators: []int{0}}, workerPart: {ExecutionLogs: map[int]string{}}, guardPart: {}}
	for node, worker := range f.run.Workers {
		parts[workerPart].ExecutionLogs[node] = history.GetExecutionsPath(directory, worker.Name)
	}
	if !f.withoutAudit {
		parts[guardPart] = Sources{AuditSliceCount: 1, AuditSlices: []AuditSlice{{
			Open: func() (io.ReadCloser, error) { return history.OpenRecords(filepath.Join(directory, history.AuditFile)) },
			ComputeUsage: func() (*history.Usage, error) {
				usage := new(history.Usage)
				return usage, history.ReadJSON(filepath.Join(directory, history.UsageFile), usage)
			},
		}}}
	}
	for part, sources := range parts {
		require.NoError(t, history.WriteJSON(history.GetObservationsPath(directory, part), f.observations))
		require.NoError(t, WritePack(t.Context(), directory, part, sources))
	}
	for _, name := range []string{"attempts-0.bin", history.ExecutionDirectory, history.AuditFile, history.UsageFile} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
}

func TestIncompleteOrDamagedPacksAreAnError(t *testing.T) {
	editIndex := func(part int, edit func(*packIndex)) func(string) error {
		return func(directory string) error {
			var index packIndex
			require.NoError(t, history.ReadJSON(getIndexPath(directory, part), &index))
			edit(&index)
			return history.WriteJSON(getIndexPath(directory, part), index)
		}
	}
	removeIndex := func(part int) func(string) error {
		return func(directory string) error { return os.Remove(getIndexPath(directory, part)) }
	}
	for expected, damage := range map[string]func(directory string) error{
		"attempts-0.bin: no such file":   removeIndex(loadPart),
		"1 of the audit log's 2 slices":  editIndex(guardPart, func(index *packIndex) { index.AuditSliceCount = 2 }),
		".jsonl: no such file":           editIndex(workerPart, func(index *packIndex) { index.Workers = index.Workers[1:] }),
		"generator 0 is in another pack": editIndex(guardPart, func(index *packIndex) { index.Generators = []int{0} }),
		"generator 7 is not one of":      editIndex(guardPart, func(index *packIndex) { index.Generators = []int{7} }),
		"and run ID":                     editIndex(loadPart, func(index *packIndex) { index.RunID++ }),
		"observed 1 crashes":             editIndex(workerPart, func(index *packIndex) { index.Workers[0].CrashCount++ }),
		"wrong count of values":          editIndex(loadPart, func(index *packIndex) { index.Blocks[0].RecordCount-- }),
		"block 0 has an invalid":         editIndex(loadPart, func(index *packIndex) { index.Blocks[0].Size = -1 }),
		"is damaged at offset 0: EOF": func(directory string) error {
			return os.Truncate(GetPackPaths(directory, guardPart)[0], 100)
		},
		"CRC check failed": func(directory string) error {
			path := GetPackPaths(directory, loadPart)[0]
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[len(content)-5]++
			return os.WriteFile(path, content, 0o600)
		},
	} {
		f := newFixture()
		f.addWindow(0, 10)
		directory := f.write(t)
		f.replaceWithPacks(t, directory)
		require.NoError(t, damage(directory))
		_, err := Check(t.Context(), directory)
		require.ErrorContains(t, err, expected)
	}
}

// checkRoundTrip gives every field a random value, so it fails for a field that has no column.
func checkRoundTrip[T any](t *testing.T, kind *recordKind[T]) {
	random := rand.New(rand.NewSource(1))
	file, err := os.Create(filepath.Join(t.TempDir(), "blocks"))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	writer := newRecordWriter(kind, &blockFile{file: file, partitionBits: maxPartitionBits})
	batch := writer.newBatch()
	var expected []T
	for range blockRecords + 1000 {
		value, _ := quick.Value(reflect.TypeFor[T](), random)
		key := history.Key{Request: history.MaxRequestNumber - uint64(random.Intn(1<<13))<<3, Tenant: uint16(random.Intn(2))}
		value.FieldByName("Key").Set(reflect.ValueOf(key))
		if scheduled := value.FieldByName("Scheduled"); scheduled.IsValid() {
			scheduled.SetInt(random.Int63n(2)) // Attempts of equal time must keep their order.
		}
		expected = append(expected, value.Interface().(T))
		batch.add(value.Interface().(T))
	}
	batch.flush()
	var blocks []storedBlock
	for _, location := range writer.finish() {
		blocks = append(blocks, storedBlock{location, file})
	}
	require.Len(t, blocks, 2)
	actual, err := new(recordLoader[T]).loadRecords(kind, blocks)
	require.NoError(t, err)
	slices.SortStableFunc(expected, func(a, b T) int {
		keyA, timeA := kind.getOrder(&a)
		keyB, timeB := kind.getOrder(&b)
		return cmp.Or(compareKeys(keyA, keyB), cmp.Compare(timeA, timeB))
	})
	require.True(t, reflect.DeepEqual(expected, actual), kind.name)
}

func TestBlocksKeepEveryFieldAndSortStably(t *testing.T) {
	checkRoundTrip(t, &attemptKind)
	checkRoundTrip(t, &executionKind)
	checkRoundTrip(t, &eventKind)
}

func FuzzColumn(f *testing.F) {
	f.Add([]byte{1, 0x80, 2, 3, 4, 5, 6, 7}, uint8(asDelta), uint8(7))
	f.Fuzz(func(t *testing.T, column []byte, encodingNumber, count uint8) {
		encoding := columnEncoding(encodingNumber) % (asFixed64 + 1)
		_ = (&blockCoder{block: column}).decodeValues(encoding, int(count))
		frame := columnEncoder.EncodeAll(column, nil)
		coder := blockCoder{block: append([]byte{byte(len(frame)), byte(len(frame) >> 8), 0, 0}, frame...)}
		if coder.decodeValues(encoding, int(count)) != nil {
			return
		}
		expected := slices.Clone(coder.values)
		coder.block = nil
		coder.encodeValues(encoding)
		require.NoError(t, coder.decodeValues(encoding, int(count)))
		require.Equal(t, expected, coder.values)
	})
}
