//go:build !linux

package storage

func evictPages(string) {}
