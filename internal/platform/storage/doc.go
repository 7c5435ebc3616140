// Package storage owns the durable file formats: an append-only log and immutable chunk files, both
// made of checksummed records, on top of a filesystem interface that tests replace to inject faults.
//
// Numbers in file names have 20 decimal digits. Logs and snapshots are sequences of records, with little-endian
// integers:
//
//   - 4 bytes: CRC-32C of the remaining fields.
//   - 4 bytes: Data length.
//   - 8 bytes: Key.
//   - That many bytes: Data.
//
// The first record of a file holds the format version as its key and the format name as its data.
//
// Log (salvora log). A segment ends at 4 MiB, or from 64 KiB if it holds a record that can be pruned. Starting a
// segment costs one directory fsync.
//
// Chunk file (salvora chunks). One record per chunk, keyed by index, in any order; a table of 8-byte chunk offsets,
// keyed by the chunk count; and an empty record whose key is the table's offset. The file is written under a
// temporary name, fsynced and renamed, and then the directory is fsynced.
//
// A damaged file is quarantined as *.damaged. The Salvage functions read its intact records: they skip a damaged one by
// its length, or else search for the next valid checksum.
//
// A log rewrites its last segment when it opens, because a failed fsync may have left records only in the page
// cache. That needs about 8 MB of free disk.
package storage
