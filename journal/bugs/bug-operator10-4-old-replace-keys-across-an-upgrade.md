# operator10-4: d197c9fd's `replace-keys` exits with 1 after it has succeeded

- **Found by** an independent tester (a model), in 2 of 3 upgrades with pending key replacements.
- **Symptom.** The waiting command prints `rename .../validator.json.next ...: no such file or directory`. The keys are replaced, the key files are right, and the validator is ready.
- **Cause.** The upgraded validator moves the next keys to `key_file` itself (`promoteNextKeys`). d197c9fd's command then fails at the same rename. The current command accepts that.
- **Not fixed.** The released command cannot change. A validator that left the `.next` file in place would have to know whether an old command is waiting, and a delay would only narrow the race.
- **Upgrade step.** The changelog says to let the command finish first, or else to confirm the identity with `validator status`.
- **Test.** None, because it needs the released executable.
