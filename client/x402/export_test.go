package x402

import "github.com/salvora/salvora/internal/platform/storage"

// NewServerOnFS is NewServer with the vouchers in filesystem.
func NewServerOnFS(options ServerOptions, filesystem storage.FS) (*Server, error) {
	return newServer(options, func(storage.FS) storage.FS { return filesystem })
}
