// Package proto owns the definition of the public API. The generated Go code is committed; run
// `go generate ./proto` after a change to a .proto file.
package proto

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 lint
//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
