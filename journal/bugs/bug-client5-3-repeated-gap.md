# client5-3: a repeated gap kept a feed spinning

- **Found by** an independent tester (a model).
- **Symptom:** a proxy ended every stream with a `Gap` at the stream's own cursor. `watch` and `statement` opened 2,600 streams a second, and reported nothing.
- **Cause:** a gap restarted the stream at once, and only a message led to the comparison with the account's proof. The TypeScript feed paused between streams, but never compared either.
- **Fix:** both feeds compare after a gap as after a message. A stream without a message also gets the delay of a retry; an honest gateway always sends one first.
- **Measured:** the script opens 28 streams, and both commands end with `incomplete`.
- **Tests:** `TestFeedFailsIfAGatewayRepeatsAGap`, and "a feed fails if a gateway repeats a gap" in TypeScript.
