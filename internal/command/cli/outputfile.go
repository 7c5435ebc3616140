package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
)

// outputFiles opens the files that a command writes. An output replaces only an earlier output of the same kind.
type outputFiles struct {
	inputPaths []string
	files      []*outputFile
}

// outputFile keeps its earlier contents until the first write.
type outputFile struct {
	file                            *os.File
	isRegular, isCreated, isWritten bool
}

// openFile returns nil if path is empty. It accepts a new or empty file, a pipe, a character device, and a file that
// starts with prefix, as every output of its kind does. Call it before any work starts.
func (o *outputFiles) openFile(flagName, path, prefix string) (io.Writer, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666)
	isCreated := err == nil
	if errors.Is(err, fs.ErrExist) {
		file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666) // A dangling link exists, and its target does not.
	}
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", flagName, err)
	}
	output := &outputFile{file: file, isCreated: isCreated}
	if err := o.checkFile(output, prefix); err != nil {
		return nil, errors.Join(fmt.Errorf("--%s names %s, which %w", flagName, path, err), output.close())
	}
	o.files = append(o.files, output)
	return output, nil
}

// checkFile inspects the open file, so that no link or later renaming can substitute another.
func (o *outputFiles) checkFile(output *outputFile, prefix string) error {
	info, err := output.file.Stat()
	switch {
	case err != nil:
		return fmt.Errorf("is unreadable: %w", err)
	case info.Mode()&(fs.ModeNamedPipe|fs.ModeCharDevice) != 0:
		return nil
	case !info.Mode().IsRegular():
		return errors.New("is neither a regular file, a pipe nor a character device")
	}
	output.isRegular = true
	usedPaths := slices.Clone(o.inputPaths)
	for _, other := range o.files {
		usedPaths = append(usedPaths, other.file.Name())
	}
	for _, usedPath := range usedPaths {
		if used, err := os.Stat(usedPath); err == nil && os.SameFile(info, used) {
			return errors.New("another flag already uses")
		}
	}
	start := make([]byte, len(prefix))
	if _, err := output.file.ReadAt(start, 0); info.Size() > 0 && (err != nil || string(start) != prefix) {
		return fmt.Errorf("is not an earlier output of this flag: it does not start with %q. Name another file, or delete it", prefix)
	}
	return nil
}

// Write implements io.Writer. The first call discards the earlier contents, even if data is empty.
func (f *outputFile) Write(data []byte) (int, error) {
	if !f.isWritten && f.isRegular {
		if err := f.file.Truncate(0); err != nil {
			return 0, err
		}
	}
	f.isWritten = true
	return f.file.Write(data)
}

// discardOutputs empties outputs from openFile, so that a killed run leaves no earlier result. It skips nil ones.
func discardOutputs(outputs ...io.Writer) error {
	for _, output := range outputs {
		if output == nil {
			continue
		}
		if _, err := output.Write(nil); err != nil {
			return err
		}
	}
	return nil
}

func (f *outputFile) close() error {
	if info, err := f.file.Stat(); err == nil && f.isCreated && !f.isWritten && info.Size() == 0 {
		return errors.Join(os.Remove(f.file.Name()), f.file.Close())
	}
	return f.file.Close()
}

// closeFiles also removes each file that openFile created and nothing was written to.
func (o *outputFiles) closeFiles() (err error) {
	for _, file := range o.files {
		err = errors.Join(err, file.close())
	}
	o.files = nil
	return err
}
