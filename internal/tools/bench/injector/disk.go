package injector

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
)

const (
	backupSuffix = ".backup"
	// tailBytes is the size of a torn or zeroed tail.
	tailBytes = 32
	// sectorBytes is the unwritten part of a torn write. It also covers the zeros that end the last complete write.
	sectorBytes = 512
)

func (o operation) checkDataDirectory() error {
	if !filepath.IsAbs(o.node.DataDirectory) {
		return fmt.Errorf("data_directory is %q, expected an absolute path", o.node.DataDirectory)
	}
	return nil
}

// listDirectories returns the node's data directory, and optionally its --watermark-dir.
func (o operation) listDirectories(withWatermarks bool) []string {
	directories := []string{o.node.DataDirectory}
	if index := slices.Index(o.node.Argv, "--watermark-dir"); withWatermarks && index >= 0 && index+1 < len(o.node.Argv) {
		directories = append(directories, o.node.Argv[index+1])
	}
	return directories
}

func wipeNode(ctx context.Context, o operation) error {
	o.fault.Value, o.fault.Files = scenario.DamageRemove, "*"
	return killAndDamageNode(ctx, o)
}

func killAndDamageNode(ctx context.Context, o operation) error {
	if err := killNode(ctx, o); err != nil {
		return err
	}
	return damageFiles(ctx, o)
}

func damageFiles(_ context.Context, o operation) error {
	if err := o.checkDataDirectory(); err != nil {
		return err
	}
	names, err := fs.Glob(os.DirFS(o.node.DataDirectory), o.fault.Files)
	damagedCount := 0
	for _, name := range names {
		// A running node may have removed the file.
		damageErr := damageFile(filepath.Join(o.node.DataDirectory, name), o.fault.Value)
		if !errors.Is(damageErr, fs.ErrNotExist) {
			err, damagedCount = errors.Join(err, damageErr), damagedCount+1
		}
	}
	if err == nil && damagedCount == 0 {
		return fmt.Errorf("no file in %s matches %q", o.node.DataDirectory, o.fault.Files)
	}
	return err
}

// damageFile changes a file in place, so that a process which has it open sees the damage.
func damageFile(path, kind string) error {
	if kind == scenario.DamageRemove {
		return os.RemoveAll(path)
	}
	data, err := os.ReadFile(path)
	length := len(bytes.TrimRight(data, "\x00"))
	if err != nil || length == 0 {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	switch kind {
	case scenario.DamageFlip:
		_, err = file.WriteAt([]byte{data[length/2] ^ 0x10}, int64(length/2))
	case scenario.DamageTruncate:
		err = file.Truncate(int64(length / 2))
	case scenario.DamageTear:
		_, err = file.WriteAt(bytes.Repeat([]byte{0xa5}, tailBytes), int64(length+sectorBytes))
	case scenario.DamageZeroTail:
		_, err = file.WriteAt(make([]byte, min(tailBytes, length)), int64(max(length-tailBytes, 0)))
	}
	return errors.Join(err, file.Close())
}

func backUpNode(ctx context.Context, o operation) error {
	if err := o.checkDataDirectory(); err != nil {
		return err
	}
	err := pauseNode(ctx, o)
	for _, directory := range o.listDirectories(true) {
		err = errors.Join(err, os.RemoveAll(directory+backupSuffix), os.CopyFS(directory+backupSuffix, os.DirFS(directory)))
	}
	return err
}

// rollBackNode keeps the directories' inodes, as the rollback of a volume does, so that
// the guard cannot tell the old disk by them.
func rollBackNode(ctx context.Context, o operation) error {
	if err := errors.Join(o.checkDataDirectory(), killNode(ctx, o)); err != nil {
		return err
	}
	for _, directory := range o.listDirectories(o.fault.Value == scenario.RollbackMachine) {
		if _, err := os.Stat(directory + backupSuffix); err != nil {
			return fmt.Errorf("no earlier backup: %w", err)
		}
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return os.Remove(path)
		})
		if err := errors.Join(err, os.CopyFS(directory, os.DirFS(directory+backupSuffix))); err != nil {
			return err
		}
	}
	return nil
}
