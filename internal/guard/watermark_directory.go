package guard

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/floorguard/floorguard/internal/base/statedirectory"
)

// prepareWatermarkDirectory returns the configured or the default directory, once it exists and is writable.
func prepareWatermarkDirectory(config *Config, genesis uint64) (directory string, err error) {
	if directory = config.WatermarkDirectory; directory == "" {
		directory, err = statedirectory.Find("watermarks")
		directory = filepath.Join(directory, fmt.Sprintf("%016x-%s", genesis, config.Name))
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
	return directory, errors.Join(dataError, watermarkError, err)
}
