# operator4-4, operator4-5 and public4-4: only the command finished a key replacement

- **Found by** two independent testers (models), on real processes.
- **Symptom.** After an interrupted `replace-keys`, the validator ran with `validator.json.next`. `status` called it unregistered, and it could not start with an empty `data/` or after a move.
  The next rotation offered the active keys as new ones, and reported success. `replace-keys` also succeeded for keys that had joined as another validator.
- **Cause.** The command moved the file, and everything else took `key_file` for the keys in use. Success meant only that the new identity was registered somewhere.
- **Fix.** The registry alone says which of the two files is in use, for the validator's start and for every command. The validator moves the file when it starts with the next keys.
  The commands call the same function, under a lock. `replace-keys` succeeds only if the approved identity has lost its entry to the new one, under the approval's owner.
- **Two leads, confirmed by tests.** An empty `.next`, from a killed `next-keys`, is replaced. After a restore of older keys, `next-keys` prints the identity that holds the seat, or fails if the registry
  no longer links the two. Retired keys are filed under their own identity.
- **Cost.** `next-keys` asks the network. Offline it waits 3 s, and refuses only if a `.next` exists, because those keys may be active. In a new directory, a repetition of `replace-keys` fails once the
  registry has forgotten the old keys, after 8 epochs.
- **Tests.** `TestS28ValidatorCompletesItsKeyReplacementWithoutTheCommand`, `TestS28CommandsFollowAValidatorAcrossItsKeyReplacement`.
