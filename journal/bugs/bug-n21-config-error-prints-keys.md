# N21: a configuration error printed secret keys

Found by an independent tester (a model) of the operator's tools.

**Symptom.** `validator --config KEYFILE` printed both secret keys (`config-error-prints-keys.sh`).

**Cause.** The TOML library's long error form quotes the lines around the error.

**Fix.** The error names the line, the column and the key, and quotes no line. It costs nothing.

**Test.** `TestErrorQuotesNoLine`.

## N21: errors name the password of a node URL

Found by an independent tester (a model). A gateway passed such an error to its callers.

**Cause.** `endpoint.url` kept the credentials.

**Fix.** Both clients send them as a header, and keep the URL without them.

**Test.** `TestPasswordIsSentButNotInErrors`.
