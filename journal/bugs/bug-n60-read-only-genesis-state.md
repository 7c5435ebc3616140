# N60: Genesis states of mode 0444 were unreadable

Found by an independent tester (a model). A network founded by a user other than root served nothing.

**Cause.** `Directory.Open` asked for write access to every file. Tests run as root, which ignores the mode.

**Fix.** It opens a file for reading only if the mode or a read-only mount refuses writes.

**Test.** `TestFileWithoutWritePermissionIsReadable` drops its thread's capabilities, so it also works as root.
