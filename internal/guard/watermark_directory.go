package guard

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/base/statedirectory"
)

// watermarkOwnerFileName is the file that names the guard whose watermarks are directly in --watermark-dir.
const watermarkOwnerFileName = "owner"

// prepareWatermarkDirectory returns the configured or the default directory, once it exists and is writable.
func prepareWatermarkDirectory(config *Config, genesis uint64) (directory string, err error) {
	owner := fmt.Sprintf("%016x-%s", genesis, config.Name)
	if directory = config.WatermarkDirectory; directory == "" {
		directory, err = statedirectory.Find("watermarks")
		directory = filepath.Join(directory, owner)
	}
	if err == nil {
		err = os.MkdirAll(directory, 0o700)
	}
	if err == nil {
		err = unix.Access(directory, unix.W_OK)
	}
	if err != nil {
		return "", fmt.Errorf("cannot write watermarks to %s (%w): set --watermark-dir to a persistent directory "+
			"on another disk than --data-dir", directory, err)
	}
	dataPath, dataError := filepath.Abs(config.DataDirectory)
	watermarkPath, watermarkError := filepath.Abs(directory)
	relativePath, err := filepath.Rel(dataPath, watermarkPath)
	if err == nil && filepath.IsLocal(relativePath) {
		err = fmt.Errorf("the watermarks in %s would be rolled back with --data-dir %s: set --watermark-dir to a "+
			"directory outside it", directory, config.DataDirectory)
	}
	if err = errors.Join(dataError, watermarkError, err); err != nil || config.WatermarkDirectory == "" {
		return directory, err
	}
	if directory, err = claimWatermarkDirectory(directory, owner); err != nil {
		return "", fmt.Errorf("--watermark-dir: %w", err)
	}
	return directory, nil
}

// claimWatermarkDirectory returns a directory that no other guard uses. The first guard gets directory itself, where
// earlier releases wrote, and each other one the subdirectory with the name owner.
func claimWatermarkDirectory(directory, owner string) (string, error) {
	subdirectory, ownerPath := filepath.Join(directory, owner), filepath.Join(directory, watermarkOwnerFileName)
	if _, err := os.Stat(subdirectory); !errors.Is(err, fs.ErrNotExist) {
		return subdirectory, err
	}
	lockFile, err := os.OpenFile(ownerPath+".lock", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	defer func() { _ = lockFile.Close() }()
	if err := unix.Flock(int(lockFile.Fd()), unix.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", lockFile.Name(), err)
	}
	recordedOwner, err := os.ReadFile(ownerPath)
	if errors.Is(err, fs.ErrNotExist) {
		return directory, atomicfile.Write(ownerPath, []byte(owner), 0o600)
	}
	result := directory
	if err == nil && len(recordedOwner) == 0 {
		return "", fmt.Errorf("%s is empty: remove it, and first start the guard whose watermarks are beside it", ownerPath)
	} else if err == nil && string(recordedOwner) != owner {
		result, err = subdirectory, os.MkdirAll(subdirectory, 0o700)
	}
	return result, errors.Join(err, atomicfile.SyncDirectory(vfs.Default, directory))
}
