package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/salvora/salvora/internal/platform/storage"
)

// subjectAttribute is the extended attribute that holds outputFiles.subject.
const subjectAttribute = "user.salvora.subject"

// outputFiles opens the files that a command writes. An output replaces only an earlier output of the same kind.
type outputFiles struct {
	inputPaths []string
	// subject names what the outputs describe, if their contents do not. See matchesSubject.
	subject string
	files   []*outputFile
}

// outputFile replaces a regular file atomically when it is closed, if it has been written to without an error.
type outputFile struct {
	file                *os.File
	isAtomic, isCreated bool
	// replacement gets the writes, and is renamed to targetPath.
	replacement *os.File
	targetPath  string
	subject     string
	writeErr    error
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
	output := &outputFile{file: file, isCreated: isCreated, subject: o.subject}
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
	output.isAtomic = true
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
	if err := output.createReplacement(); err != nil { // A command must not learn that after its work.
		return fmt.Errorf("cannot be replaced: %w", err)
	}
	replacement := output.replacement
	output.replacement = nil
	return errors.Join(replacement.Close(), os.Remove(replacement.Name()))
}

// Write implements io.Writer. Any call replaces the earlier contents, even if data is empty.
func (f *outputFile) Write(data []byte) (count int, err error) {
	if !f.isAtomic {
		return f.file.Write(data)
	}
	if f.replacement == nil && f.writeErr == nil {
		f.writeErr = f.createReplacement()
	}
	if f.writeErr == nil {
		count, f.writeErr = f.replacement.Write(data)
	}
	return count, f.writeErr
}

func (f *outputFile) createReplacement() error {
	info, err := f.file.Stat()
	if err == nil {
		f.targetPath, err = storage.ResolvePath(f.file.Name())
	}
	if err == nil {
		f.replacement, err = os.CreateTemp(filepath.Dir(f.targetPath), ".salvora-output-*")
	}
	if err != nil {
		return err
	}
	return f.replacement.Chmod(info.Mode().Perm())
}

func (f *outputFile) publishReplacement() error {
	f.writeSubject(f.replacement)
	err := cmp.Or(f.writeErr, f.replacement.Sync(), f.replacement.Close())
	if err == nil {
		if os.Rename(f.replacement.Name(), f.targetPath) == nil {
			return nil
		}
		err = f.copyReplacement() // A mount point, or another user's file in a sticky directory, can only be overwritten.
	}
	return errors.Join(err, os.Remove(f.replacement.Name()))
}

func (f *outputFile) copyReplacement() error {
	data, err := os.ReadFile(f.replacement.Name())
	if err == nil {
		err = f.file.Truncate(0)
	}
	if err != nil {
		return err
	}
	f.writeSubject(f.file)
	_, err = f.file.WriteAt(data, 0)
	return cmp.Or(err, f.file.Sync())
}

func (f *outputFile) writeSubject(file *os.File) {
	if f.subject != "" {
		_ = unix.Fsetxattr(int(file.Fd()), subjectAttribute, []byte(f.subject), 0) // The file system may have no attributes.
	}
}

// matchesSubject reports whether the file at path was written for o.subject, or its file system cannot tell.
func (o *outputFiles) matchesSubject(path string) bool {
	value := make([]byte, len(o.subject))
	size, err := unix.Getxattr(path, subjectAttribute, value)
	return errors.Is(err, errors.ErrUnsupported) || err == nil && size == len(value) && string(value) == o.subject
}

// discardOutputs empties outputs from openFile, so that a killed run leaves no earlier result. They are then logs, which are written
// in place for a reader that follows them. It skips nil ones.
func discardOutputs(outputs ...io.Writer) error {
	for _, output := range outputs {
		if file, isFile := output.(*outputFile); isFile && file.isAtomic {
			file.isAtomic, file.isCreated = false, false
			if err := file.file.Truncate(0); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *outputFile) close() error {
	if f.replacement != nil {
		return errors.Join(f.publishReplacement(), f.file.Close())
	}
	if info, err := os.Stat(f.file.Name()); err == nil && f.isCreated && info.Size() == 0 {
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
