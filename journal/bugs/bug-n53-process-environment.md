# N53: a closed log or a data limit ended a validator

Found by an independent tester (a model) of the environment.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| SIGPIPE once the log's reader had gone (`closed-log-kills-validator.py`) | Go raises it for a write to standard error | Validators and gateways ignore it | `TestValidatorRunsWithAClosedLog` |
| A crash at the start under a data limit of 512 MiB (`start-crashes-under-data-limit.py`) | The request for huge pages allocated 512 MiB, and the runtime cannot survive a refusal | A mapping outside the runtime first asks the kernel for twice that size | `TestValidatorStartsUnderADataLimit` |

The first version of `TestValidatorRunsWithAClosedLog` passed without the fix, because its validator had a `log_file`. Both tests now fail without theirs.

**Cost.** Under a limit below about 1 GiB, the heap has no huge pages.
